"""docs/area.md: "A running area takes queued forecasts, readings and switches in order".

Two ties switch, each in a `ties.csv` of its own, and those are renamed in one straight after the other. That is done up to
six times. The registry must get every switch. With `--control` the files are 50 ms apart.
With `--paused` or `--stopped` the area is so meanwhile, except in the control. It may then ask for the lost switch, and one
delivery must do. With `--elsewhere` the files come from another folder.
"""

import ctypes
import os
import signal
import sys
import time

from harness import CONTROL, Stuck, iso, main, until
from harness.hand import enrol
from harness.one_area import Site
from harness.plant import battery

PAUSED, STOPPED = (it in sys.argv and not CONTROL for it in ("--paused", "--stopped"))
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


def has_fanotify(folder):
    libc, with_names_and_files, moved_to = ctypes.CDLL(None), 0x1E00, ctypes.c_uint64(0x80)
    events = libc.fanotify_init(with_names_and_files, 0)
    return libc.fanotify_mark(events, 1, moved_to, -1, bytes(folder)) == 0


def check():
    ties = 'ties = [{ tie = "t1", branch = 2 }, { tie = "t2", branch = 3 }]'
    x = Tied([battery("x", 1.5, 4, 3)], area_config=ties, prepare=prepare)
    staging = folder = x.folder("area") / "input"
    if "--elsewhere" in sys.argv:
        staging = folder.parent
        if not has_fanotify(folder):
            raise Stuck("the folder has no fanotify")
    asks = lambda: "before it could be read" in (x.status("area")["uncertified"] or "")
    feeders = lambda: [x.view("t").ties[it].feeder for it in TIES]
    for turn, feeder in enumerate("tntntn", 1):
        rows = {tie: f"{iso(round(x.now(), 3))},{tie},{feeder}\n" for tie in TIES}
        if PAUSED:
            x.send("area", signal.SIGSTOP)
        if STOPPED:
            x.stop("area", how=signal.SIGTERM)
        for tie, row in rows.items():
            (staging / f".{tie}").write_text("time,tie,feeder\n" + row)
        time.sleep(0.3)
        for paths in [(f"{staging}/.{tie}", f"{folder}/ties.csv") for tie in TIES]:
            os.rename(*paths)
            if CONTROL:
                time.sleep(0.05)
        is_known = lambda feeder=feeder: feeders() == [feeder] * 2 and not asks()
        if STOPPED:
            x.start("area")
        x.send("area", signal.SIGCONT)
        if (PAUSED or STOPPED) and until(asks, 10):
            x.deliver("area", "ties.csv", "time,tie,feeder\n" + "".join(rows.values()))
        if not until(is_known, 10):
            status = x.status("area")
            return False, (
                f"turn {turn}: {feeder} feeds both, and the registry has {feeders()}; summary current: {x.has_summary('t')};"
                f" refused {status['refused']}, warnings {list(status['warnings'])}, /health {x.health('area')}"
            )
    return True, "the registry got all twelve"


main(check)
