#!/usr/bin/env python3
"""An area reported a switch long ago. It reports the switch back, the registry saves that, and its machine loses power at once.

With --rollback its folder is put back to before the second switch instead, which needs no mount. --control lets the disk settle first.
"""

import shutil
import sys
import time

from disk import Disk
from lib import CONTROL, TOP, Cluster, expect, main, rows, until

ROLLBACK = "--rollback" in sys.argv


def check():
    cluster = Cluster()
    area, neighbour = cluster.areas
    disk = None if ROLLBACK else Disk(area)
    cluster.go_live()
    folder, tie = TOP / area / "input", lambda: cluster.view(neighbour).ties["t001"]
    cluster.switch(area, "t001", neighbour, time.time() - 600)
    expect("the first switch", (folder / "ties.saved.csv").exists)
    cluster.feed()
    cluster.wait_for_summaries()
    cluster.gate()
    cluster.wait_for_summaries()
    shutil.copytree(folder, TOP / "snapshot") if ROLLBACK else disk.settle()
    cluster.switch(area, "t001", area, time.time() - 1)
    expect("the second switch", lambda: tie().feeder == area)
    if CONTROL and disk:
        disk.settle()
    cluster.stop(area)
    if disk:
        disk.cut_power()
    elif not CONTROL:
        shutil.rmtree(folder)
        (TOP / "snapshot").rename(folder)
    print("at the start:", {it.name: it.stat().st_size for it in folder.glob("ties*")})
    cluster.start(area)
    time.sleep(3)
    on_summary = 0
    for _ in range(2):
        cluster.feed()
        time.sleep(1)
        until(lambda: cluster.has_summary(neighbour), 3)
        on_summary += cluster.admin.setpoints(neighbour, cluster.gate()).basis.HasField("summary")
    time.sleep(1)
    state, outputs = tie(), rows(TOP / neighbour / "state/outputs/now.csv")
    line = (
        f"the last acknowledged switch gave the section to {area}; the registry now says {state.feeder}, "
        f"{'disputed' if state.disputed else 'not disputed'}; the neighbour was on a summary in {on_summary} of 2 schedules, "
        f"and has {len(outputs)} outputs"
    )
    return state.feeder == area and on_summary == 2, line


main(check)
