#!/usr/bin/env python3
"""A tie is added between two running areas, and the neighbour's operator is the first to restart with it.

The feeder's meter has always held the section. --control lets the feeder's operator restart too.
"""

import time

from lib import CONTROL, Cluster, main


def check():
    cluster = Cluster(with_ties=False)
    cluster.go_live()
    feeder, neighbour = cluster.areas
    cluster.declare(feeder, 3.0)
    cluster.declare(neighbour, 1.0)
    cluster.add_tie("t001")
    for area in cluster.areas if CONTROL else [neighbour]:
        cluster.stop(area)
        cluster.configure_area(area, with_ties=True)
        cluster.start(area)
        cluster.wait_for_summaries(area)
    # The meters go on reading the same.
    cluster.meter(feeder, 3.0)
    cluster.meter(neighbour, 1.0)
    time.sleep(2)
    if CONTROL:
        cluster.flexgate("admin", "hold", feeder, "--note", "show the fallback")
    cycle = cluster.gate()
    part = cluster.admin.setpoints(feeder, cycle)
    if part.basis.HasField("summary"):
        return True, "the feeder is not on fallback"
    held = part.periods[0].p_mw
    return (
        abs(held - 3.0) < 1e-3,
        f"nothing switched and the feeder's meter reads 3 MW; its fallback in the schedule is {held:.3f} MW",
    )


main(check)
