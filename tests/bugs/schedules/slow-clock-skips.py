"""A scheduler starts just after a gate closed, with its own clock 5 minutes slow. Every replica's is right.

One replica is near it, and the others are 40 ms away. --control makes its clock right.
"""

from harness import CONTROL, Cluster, expect, main, unix
from harness.shims import shift_clock


def check():
    cluster = Cluster(areas=4, scheduler_config="[clock]")
    scheduler = cluster.schedulers[0]
    # A hard day takes about a second to solve, as a large fleet does.
    cluster.deliver(
        scheduler, "outages.csv", "element,row,from,until\ngenerator,2,,\ngenerator,4,,\n"
    )
    cluster.go_live([])
    near = cluster.leader()
    far = [n for n in cluster.members if n != near]
    cluster.point(scheduler, [cluster.address(near), *cluster.delayed(scheduler, 0.04, far)])
    shift_clock(cluster, scheduler, 0 if CONTROL else -300)
    for _ in range(4):  # It is a race with the far replicas' first answers.
        cycle = cluster.close()
        cluster.start(scheduler)
        ended = expect("the cycle to end", lambda: cluster.ended(cycle), 150)
        after_s = unix(ended.at) - unix(ended.cycle.closed_at)
        if not ended.HasField("schedule"):
            return (
                False,
                f"cycle {cycle} was skipped {after_s:.1f} s after its gate, with publish_within_s = 120",
            )
        cluster.stop(scheduler)
        cluster.feed()
        cluster.wait_for_summaries()
    return True, "4 of 4 cycles were published"


main(check)
