"""A file with some ties' rows says nothing of the others.

The sender gives every tie's last switch, and repeats its file. Only t1 has ever switched. The area is paused for 0.3 s over two repeats of a file
that it has already taken (not in the control). The running period's outputs must stand. --burst: no pause, and the repeats are back to back.
"""

import signal
import sys
import time

from harness import CONTROL, iso, main
from harness.hand import enrol
from harness.one_area import Site
from harness.plant import battery

TIES = "t1", "t2"
NETWORK = """function mpc = t
mpc.version = '2';
mpc.baseMVA = 1;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9; 3 1 0.3 0 0 0 1 1 0 20 1 1.1 0.9; 4 1 0.3 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 999 -999 1 1 1 999 -999];
mpc.branch = [1 2 0.001 0.002 0 2 0 0 0 0 1 -360 360; 2 3 0.0001 0.0002 0 2 0 0 0 0 0 -360 360; 2 4 0.0001 0.0002 0 2 0 0 0 0 0 -360 360];
"""


class Tied(Site):
    def flexgate(self, *words, **options):
        sections = [f"--section={tie}=0.3,0" for tie in TIES]
        done = super().flexgate(*words, *sections * ("apply" in words), **options)
        if "enrol" in words:
            enrol(self, "n", 0.6, 0, most=20)
            for tie in TIES:
                self.flexgate("admin", "add-tie", tie, "--feeder", "n", "--neighbour", "t")
        return done


def prepare(x):
    x.deliver("area", "network.m", NETWORK)
    x.deliver("scheduler", "interfaces.csv", "area,bus\nt,2\nn,2\n")


def check():
    ties = 'ties = [{ tie = "t1", branch = 2 }, { tie = "t2", branch = 3 }]'
    x = Tied([battery("x", 2, 4, 3)], {0: 2.7}, area_config=ties, prepare=prepare)
    text, burst = "time,tie,feeder\n", "--burst" in sys.argv and not CONTROL
    for _ in range(3):
        x.deliver("area", "ties.csv", text)
        time.sleep(0.3)
    text += f"{iso(round(x.now(), 3))},t1,t\n"
    x.deliver("area", "ties.csv", text)
    x.expect("the switch", lambda: x.view("t").ties["t1"].feeder == "t")
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    time.sleep(2)
    before = x.orders(0)
    CONTROL or burst or x.send("area", signal.SIGSTOP)
    for _ in range(2):
        x.deliver("area", "ties.csv", text)
        burst or time.sleep(0.15)
    x.send("area", signal.SIGCONT)
    for _ in range(15):
        time.sleep(1)
        x.deliver("area", "ties.csv", text)
    status = x.status("area")
    return bool(x.orders(0)) and not status["uncertified"], (
        f"it told {before}, and tells {x.orders(0)}; the line is at {x.loading():.0%}; alarm {status['alarm']}; uncertified {status['uncertified']}"
    )


main(check)
