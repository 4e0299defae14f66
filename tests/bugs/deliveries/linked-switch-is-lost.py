"""Every switch is reported, whichever file has it.

Two ties switch, each in a document of its own. An SFTP client renames them in, 3 ms apart, up to six times. OpenSSH serves that by
link(2) and unlink(2). With `--deaf` it calls rename(2), and the area gets no inotify instance. `--control` has neither fault.
"""

import os
import sys
import time

from harness import CONTROL, iso, main, shims, until
from harness.two_ties import TwoTies

TIES, DEAF = ("t1", "t2"), "--deaf" in sys.argv


def rename(draft, file):
    if CONTROL or DEAF:
        return draft.rename(file)
    os.link(draft, file)
    return draft.unlink()


def check():
    deafen = lambda x: DEAF and not CONTROL and shims.no_inotify(x, "area")
    x = TwoTies(dict.fromkeys(TIES, 0.3), prepare=deafen)
    folder = x.folder("area") / "input"
    feeders = lambda: [x.view("t").ties[it].feeder for it in TIES]
    for turn, feeder in enumerate("tntntn", 1):
        for tie in TIES:
            row = f"{iso(round(x.now(), 3))},{tie},{feeder}\n"
            (folder / f"{tie}.part").write_text("time,tie,feeder\n" + row)
        time.sleep(0.5)
        for place, tie in enumerate(TIES):
            name = f"ties@{2 * turn + place}.csv"
            rename(folder / f"{tie}.part", folder / name)
            (folder / f"{name}.ready").touch()
            time.sleep(0.003)
        if not until(lambda feeder=feeder: feeders() == [feeder] * 2, 10):
            return False, f"turn {turn}: {feeder} feeds both, and the registry has {feeders()}"
        time.sleep(1)
    return True, "the registry got all twelve"


main(check)
