#!/usr/bin/env python3
"""A scheduler that restarts while a refused outages.csv lies in its folder forgets every outage.

With --profiles the refused file is profiles.csv. --control leaves out the restart.
"""

import sys
import time

from lib import CONTROL, Cluster, Stuck, iso, main, until

GOOD = "element,row,from,until\ngenerator,3,,\n"


def check():
    cluster = Cluster()
    for name in cluster.schedulers:
        cluster.deliver(name, "outages.csv", GOOD)
    cluster.go_live()

    def seen(cycle):
        """Generator 3's most MW, and all generation in the first period."""
        units = cluster.outputs(cluster.ended(cycle).schedule.scheduler, cycle)["generators"]
        return max(units[2]["p_mw"]), sum(unit["p_mw"][0] for unit in units)

    # The next delivery has one mistyped row. It is refused, and the last good file stays in force.
    for name in cluster.schedulers:
        if "--profiles" in sys.argv:
            cluster.deliver(
                name, "profiles.csv", cluster.redated(cluster.fleet / "profiles.csv") + "oops,1\n"
            )
        else:
            cluster.deliver(
                name, "outages.csv", GOOD + f"branch,130,{iso(cluster.first_start + 86400)},\n"
            )
    time.sleep(1.5)
    before = seen(cluster.gate())
    if before[0] > 1e-3:
        raise Stuck("the good outages.csv was never in force")

    if not CONTROL:
        cluster.stop(*cluster.schedulers)
        cluster.start(*cluster.schedulers)
    cluster.wait_for_summaries()
    cycle = cluster.close()
    ended = until(lambda: cluster.ended(cycle), 25)
    if not ended or not ended.HasField("schedule"):
        return True, "nothing was published while the file was refused"
    after = seen(cycle)
    if "--profiles" in sys.argv:
        return abs(after[1] - before[1]) < 0.08 * before[
            1
        ], f"generation in the first period went from {before[1]:.1f} to {after[1]:.1f} MW"
    return (
        after[0] < 1e-3,
        f"generator 3 is out in every outages.csv ever delivered, and cycle {cycle} runs it at up to {after[0]:.2f} MW",
    )


main(check)
