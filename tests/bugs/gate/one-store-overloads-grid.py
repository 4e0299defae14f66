#!/usr/bin/env python3
"""One area saves a summary whose stored_mwh has no lower end, and an upper one that rises steeply with P.

Generator 4 is out, so the other areas' flexibility is needed. --control gives that column ends of 0 and 1.
"""

from by_hand import ByHand, box
from lib import CONTROL, Cluster, RegistryError, main


def check():
    cluster = Cluster(areas=4, with_ties=False)
    *healthy, odd = cluster.areas
    for name in cluster.schedulers:
        cluster.deliver(name, "outages.csv", "element,row,from,until\ngenerator,4,,\n")
    cluster.feed()
    cluster.start(*cluster.schedulers, *healthy)
    cluster.wait_for_summaries(*healthy)
    facets = (
        box([(1, 3), (0, 1), (0, 1)])
        if CONTROL
        else box([(1, 3), (0, 1), (None, None)]) + [[-1e9, 0, 1, -2e9]]
    )
    try:
        ByHand(cluster, odd).submit([((2, 0.5), ["p_mw", "q_mvar", "stored_mwh"], facets)] * 96)
    except RegistryError as error:
        return True, f"the summary was refused: {error}"
    cycle = cluster.gate()
    costs = cluster.outputs(cluster.ended(cycle).schedule.scheduler, cycle)["costs"]
    used = cluster.admin.setpoints(odd, cycle).basis.HasField("summary")
    line = (
        f"{odd} is on {'its summary' if used else 'fallback'}; the schedule costs {costs['cost']:.6g} "
        f"and overloads a branch by {costs['overload_mw']:.3f} MW"
    )
    return costs["overload_mw"] == 0 and costs["cost"] > 0, line


main(check)
