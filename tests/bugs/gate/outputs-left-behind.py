#!/usr/bin/env python3
"""A scheduler is down for one gate. Its next profiles.csv starts at the open cycle, and it comes back.

--control keeps the row of the cycle that has just ended.
"""

import json

from lib import CONTROL, TOP, Cluster, main


def check():
    cluster = Cluster()
    cluster.go_live()
    first, late = cluster.gate(), cluster.schedulers[1]
    cluster.outputs(late, first)
    cluster.stop(late)
    cluster.wait_for_summaries()
    cycle = cluster.gate()
    header, *lines = cluster.redated(cluster.fleet / "profiles.csv").splitlines()
    cluster.deliver(late, "profiles.csv", "\n".join([header, *lines[cycle - CONTROL :], ""]))
    cluster.start(late)
    if cluster.outputs(late, cycle, 15):
        return True, f"its outputs are of cycle {cycle}"
    file = TOP / late / "outputs/schedule.json"
    if not file.exists():
        return True, "it has removed its old outputs"
    return (
        False,
        f"cycle {cycle} is published, and the running scheduler's outputs are still of cycle {json.loads(file.read_text())['cycle']}",
    )


main(check)
