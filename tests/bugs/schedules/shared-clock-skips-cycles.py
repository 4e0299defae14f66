"""A scheduler runs on replica 1's machine, and replica 3 is down. That one machine's clock jumps an hour ahead.

It needs `cc`. --control has the scheduler on a machine of its own.
"""

import time

from harness import CONTROL, Cluster, main, unix
from harness.shims import shift_clock


def check():
    cluster = Cluster(with_ties=False, scheduler_config="[clock]")
    scheduler = cluster.schedulers[0]
    machine = [1] if CONTROL else [1, scheduler]
    cluster.stop(1)
    for name in machine:
        shift_clock(cluster, name, 0)
    cluster.start(1)
    cluster.go_live([scheduler])
    cluster.stop(3)
    time.sleep(2)
    before = cluster.cycle()
    for name in machine:
        shift_clock(cluster, name, 3600)
    time.sleep(8)
    after, ended = cluster.cycle(), cluster.ended(before.number)
    if not ended and not after.closed_at:
        return True, "the gate stayed open"
    early = (unix(before.start) - 300 - time.time()) / 60
    what = "published" if ended and ended.HasField("schedule") else "skipped"
    return False, (
        f"a gate closed {early:.0f} minutes early and its cycle was {what}; "
        f"the open cycle is now {(unix(after.start) - unix(before.start)) / 900:.0f} periods later"
    )


main(check)
