"""The registry goes down just after a gate, and is back 16 minutes later. The scheduler runs throughout.

The minutes pass by moving every process's clock together. --control restarts the scheduler with the registry.
"""

import time

from harness import CONTROL, Cluster, Stuck, expect, main, unix
from harness.shims import shift_clock


def check():
    cluster = Cluster(areas=4, scheduler_config="[clock]\npublish_within_s = 5")
    scheduler, due = cluster.schedulers[0], cluster.first_start - 300
    for name in cluster.members + [scheduler]:
        shift_clock(cluster, name, 0)
    cluster.stop(*cluster.members)
    cluster.start(*cluster.members)
    # A forecast that ends too soon keeps the first cycle unpublished until the replicas are killed.
    forecast = cluster.redated(cluster.fleet / "profiles.csv").splitlines()
    cluster.deliver(scheduler, "profiles.csv", "\n".join([*forecast[:9], ""]))
    expect("the registry", cluster.cycle, 40)
    cluster.go_live([scheduler])

    def set_clocks(now):
        for name in cluster.members + [scheduler]:
            shift_clock(cluster, name, now - time.time())

    set_clocks(due - 20)
    time.sleep(2.5)
    cluster.close()
    time.sleep(0.15)
    cluster.stop(*cluster.members)
    cluster.deliver(scheduler, "profiles.csv", "\n".join([*forecast, ""]))
    time.sleep(8)
    if CONTROL:
        cluster.stop(scheduler)
    set_clocks(due + 16 * 60)
    cluster.start(*cluster.members, *([scheduler] if CONTROL else []))
    if expect("cycle 1 to end", lambda: cluster.ended(1), 40).HasField("schedule"):
        raise Stuck("the schedule was published before the outage")
    time.sleep(6)
    if not (ended := cluster.ended(2)):
        return (
            True,
            f"one skip, to a gate {unix(cluster.cycle().start) - 300 - due - 16 * 60:.0f} s ahead",
        )
    open_s = unix(ended.cycle.closed_at) - unix(ended.cycle.opened_at)
    return (
        False,
        f"after the skip the next gate stood open for {open_s:.2f} s, and put {ended.schedule.on_fallback} of 4 healthy areas on fallback",
    )


main(check)
