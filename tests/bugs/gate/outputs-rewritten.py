#!/usr/bin/env python3
"""After a schedule is published, an outage is delivered for the next one, and the publisher restarts.

--control restarts it with its inputs as they were.
"""

import time

from lib import CONTROL, PERIOD_S, Cluster, Stuck, iso, main

RATING_MVA = 27.531  # Of branch 1 in the generated grid.


def check():
    cluster = Cluster(areas=4)
    cluster.go_live()
    cycle = cluster.gate()
    publisher = cluster.ended(cycle).schedule.scheduler
    before = cluster.outputs(publisher, cycle)
    if not CONTROL:
        outage = f"generator,2,{iso(cluster.first_start + PERIOD_S)},\n"
        cluster.deliver(publisher, "outages.csv", "element,row,from,until\n" + outage)
    cluster.stop(publisher)
    cluster.start(publisher)
    time.sleep(6)
    after = cluster.outputs(publisher, cycle)
    if not before or not after or before["schedule_id"] != after["schedule_id"]:
        raise Stuck("the outputs are missing")
    moved = max(
        abs(x - y)
        for a, b in zip(before["generators"], after["generators"])
        for x, y in zip(a["p_mw"], b["p_mw"])
    )
    peak, stated = max(after["flows"][0]["loading_mva"]), after["costs"]["overload_mw"]
    line = (
        f"under the same schedule ID, a generator moved by {moved:.2f} MW, and branch 1 carries {peak:.1f} of "
        f"{RATING_MVA} MVA in a file that states overload_mw {stated}"
    )
    return moved < 0.1, line


main(check)
