"""docs/area.md: "A running area takes queued forecasts, readings and switches in order, however quickly they are renamed in."

Two ties switch, each in a `ties.csv` of its own, and those are renamed in one straight after the other. That is done up to
six times. The registry must get every switch. With `--control` the files are 50 ms apart.
"""

import os
import time

from harness import CONTROL, iso, main, until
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
    x = Tied([battery("x", 1.5, 4, 3)], area_config=ties, prepare=prepare)
    folder = x.folder("area") / "input"
    feeders = lambda: [x.view("t").ties[it].feeder for it in TIES]
    for turn, feeder in enumerate("tntntn", 1):
        for tie in TIES:
            text = f"time,tie,feeder\n{iso(round(x.now(), 3))},{tie},{feeder}\n"
            (folder / f".{tie}").write_text(text)
        time.sleep(0.3)
        for paths in [(f"{folder}/.{tie}", f"{folder}/ties.csv") for tie in TIES]:
            os.rename(*paths)
            if CONTROL:
                time.sleep(0.05)
        if not until(lambda feeder=feeder: feeders() == [feeder] * 2, 10):
            status = x.status("area")
            return False, (
                f"turn {turn}: {feeder} feeds both, and the registry has {feeders()}; summary current: {x.has_summary('t')};"
                f" refused {status['refused']}, warnings {list(status['warnings'])}, /health {x.health('area')}"
            )
    return True, "the registry got all twelve"


main(check)
