"""Every switch is reported, whichever file has it.

Two ties switch, each in a `ties.csv` of its own, and those are renamed in one straight after the other. That is done up to
six times. The registry must get every switch. With `--control` the files are 50 ms apart.
With `--paused` or `--stopped` the area is so meanwhile, except in the control.
With `--elsewhere` the files come from another folder.
With `--repeating` the sender has been repeating its file, which has no rows while no tie has switched.
"""

import signal
import sys
import time

from harness import CONTROL, iso, main, until
from harness.two_ties import TwoTies

PAUSED, STOPPED = (it in sys.argv and not CONTROL for it in ("--paused", "--stopped"))
TIES = "t1", "t2"


def check():
    x = TwoTies(dict.fromkeys(TIES, 0.3))
    for _ in range(2 * ("--repeating" in sys.argv)):
        x.deliver("area", "ties.csv", "time,tie,feeder\n")
        time.sleep(3)
    staging = folder = x.folder("area") / "input"
    if "--elsewhere" in sys.argv:
        staging = folder.parent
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
        for place, tie in enumerate(TIES):
            name = f"ties@{900 + 2 * turn + place}.csv"
            (staging / f".{tie}").rename(folder / name)
            (folder / f"{name}.ready").touch()
            if CONTROL:
                time.sleep(0.05)
        is_known = lambda feeder=feeder: feeders() == [feeder] * 2
        if STOPPED:
            x.start("area")
        x.send("area", signal.SIGCONT)
        if not until(is_known, 10 + 10 * (PAUSED or STOPPED)):
            status = x.status("area")
            return False, (
                f"turn {turn}: {feeder} feeds both, and the registry has {feeders()}; summary current: {x.has_summary('t')};"
                f" refused {status['refused']}, warnings {list(status['warnings'])}, /health {x.health('area')}"
            )
    return True, "the registry got all twelve"


main(check)
