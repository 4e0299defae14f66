"""The only running scheduler starts behind a link with a round trip of 440 ms. --control makes it 300 ms."""

import time

from harness import CONTROL, Cluster, main, unix, until


def check():
    due = int(time.time()) + 15
    start = (due // 900 + 2) * 900
    cluster = Cluster(
        first_start=start,
        scheduler_config=f"[clock]\nlead_s = {start - due}\npublish_within_s = 20",
    )
    scheduler = cluster.schedulers[0]
    cluster.point(scheduler, cluster.delayed(scheduler, 0.15 if CONTROL else 0.22))
    cluster.go_live([scheduler])
    if ended := until(lambda: cluster.ended(1), due + 40 - time.time()):
        return True, f"the gate closed {unix(ended.cycle.closed_at) - due:.1f} s after it was due"
    lines = len(cluster.log(scheduler).splitlines())
    return (
        False,
        f"40 s after it was due the gate is {'closed' if cluster.cycle().closed_at else 'still open'}, and the scheduler has logged {lines} lines",
    )


main(check)
