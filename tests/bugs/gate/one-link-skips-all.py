#!/usr/bin/env python3
"""One area saves a summary whose link names the same column twice, with large terms that cancel.

Every other area is healthy. --control leaves those two terms out, which is the same set.
"""

from by_hand import ByHand, box
from lib import CONTROL, Cluster, RegistryError, main, until


def check():
    cluster = Cluster(
        areas=3, with_ties=False, scheduler_config="[clock]\ncycle_s = 3600\npublish_within_s = 20"
    )
    *healthy, odd = cluster.areas
    cluster.feed()
    cluster.start(*cluster.schedulers, *healthy)
    cluster.wait_for_summaries(*healthy)
    periods = [((1.5, 0.5), ["p_mw", "q_mvar"], box([(1.2, 2.0), (0.45, 0.5)]))] * 96
    terms = [(0, 1, 4e-4)] if CONTROL else [(0, 0, 1e12), (0, 1, 4e-4), (0, 0, -1e12)]
    try:
        ByHand(cluster, odd).submit(periods, [(terms, 2.1e-4)])
    except RegistryError as error:
        return True, f"the summary was refused: {error}"
    cycle = cluster.close()
    ended = until(lambda: cluster.ended(cycle), 40)
    if ended and ended.HasField("schedule"):
        served = all(
            cluster.admin.setpoints(area, cycle).basis.HasField("summary") for area in healthy
        )
        return served, f"published, with {ended.schedule.on_fallback} on fallback"
    refusals = sum(cluster.log(name).count("can't publish") for name in cluster.schedulers)
    return (
        False,
        f"cycle {cycle} got no schedule for any area, after {refusals} refused attempts to publish",
    )


main(check)
