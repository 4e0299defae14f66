#!/usr/bin/env python3
"""An area's machine loses power some seconds after its first tie switch. Every file is delivered as docs/area.md says.

It starts again, and its forecast, meter and charge all come afresh. --control lets the disk settle before the cut.
"""

import time

from disk import Disk
from lib import CONTROL, TOP, Cluster, expect, main, until


def check():
    cluster = Cluster()
    area, neighbour = cluster.areas
    disk = Disk(area)
    cluster.go_live()
    forecast, saved = (
        (TOP / area / "input/profiles.csv").read_text(),
        TOP / area / "input/ties.saved.csv",
    )
    disk.settle()
    cluster.switch(area, "t001", neighbour, time.time() - 1)
    expect("the switch to be saved", saved.exists)
    time.sleep(7)
    if CONTROL:
        disk.settle()
    cluster.stop(area)
    disk.cut_power()
    print("after the cut:", {it.name: it.stat().st_size for it in saved.parent.glob("ties*")})
    cluster.start(area)
    on_summary = []
    for _ in range(3):
        cluster.deliver(area, "profiles.csv", forecast)
        cluster.feed()
        time.sleep(1)
        until(lambda: cluster.has_summary(area), 4)
        cycle = cluster.gate()
        on_summary.append(cluster.admin.setpoints(area, cycle).basis.HasField("summary"))
    time.sleep(1)
    result = cluster.view(area).status.last_report.verification
    return (
        all(on_summary),
        f"on a summary in {sum(on_summary)} of the next 3 schedules; the last result says: {result.detail or 'passed'}",
    )


main(check)
