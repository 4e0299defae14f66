#!/usr/bin/env python3
"""Both schedulers have the same inputs, and write buses.csv for the same schedule. Then the publisher restarts.

Generator 4 is out, so areas relieve a full branch. --control holds every area, so that none does.
"""

import shutil

from lib import CONTROL, TOP, Cluster, Stuck, main


def worst(one, other):
    """The largest difference in price, and how many bus-periods differ by over 1 a MWh."""
    pairs = [
        (abs(x - y), a["bus"], period, x, y)
        for a, b in zip(one["buses"], other["buses"])
        for period, (x, y) in enumerate(zip(a["price_per_mwh"], b["price_per_mwh"]))
    ]
    return max(pairs), sum(pair[0] > 1 for pair in pairs), len(pairs)


def check():
    cluster = Cluster(areas=4)
    for name in cluster.schedulers:
        cluster.deliver(name, "outages.csv", "element,row,from,until\ngenerator,4,,\n")
    cluster.go_live()
    for area in cluster.areas if CONTROL else []:
        cluster.flexgate("admin", "hold", area, "--note", "control")
    cycle = cluster.gate()
    publisher = cluster.ended(cycle).schedule.scheduler
    (standby,) = set(cluster.schedulers) - {publisher}
    own, other = cluster.outputs(publisher, cycle), cluster.outputs(standby, cycle)
    cluster.stop(publisher)
    shutil.rmtree(TOP / publisher / "outputs")  # Only to see when it has written them again.
    cluster.start(publisher)
    again = cluster.outputs(publisher, cycle)
    if not (own and other and again) or len({it["schedule_id"] for it in (own, other, again)}) != 1:
        raise Stuck("the outputs are missing")
    (gap, bus, period, x, y), count, of = worst(own, other)
    moved = worst(own, again)[0][0]
    line = (
        f"one schedule ID: bus {bus} in period {period} costs {x:.2f} a MWh at the publisher and {y:.2f} at the standby; "
        f"{count} of {of} prices differ by over 1, and a restart moves the publisher's by up to {moved:.2f}"
    )
    return max(gap, moved) <= 1, line


main(check)
