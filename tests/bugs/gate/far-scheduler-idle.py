#!/usr/bin/env python3
"""The only running scheduler starts behind a link with a round trip of 440 ms. --control makes it 300 ms."""

import time

from lib import CONTROL, TOP, Cluster, Link, main, unix, until


def check():
    due = int(time.time()) + 15
    start = (due // 900 + 2) * 900
    cluster = Cluster(
        first_start=start,
        scheduler_config=f"[clock]\nlead_s = {start - due}\npublish_within_s = 20",
    )
    scheduler = cluster.schedulers[0]
    ports = [Link(port, 0.15 if CONTROL else 0.22).port for port in cluster.ports.values()]
    cluster.configure(
        scheduler, (TOP / scheduler / "config.toml").read_text().split("[registry]")[0], ports=ports
    )
    cluster.go_live([scheduler])
    if ended := until(lambda: cluster.ended(1), due + 40 - time.time()):
        return True, f"the gate closed {unix(ended.cycle.closed_at) - due:.1f} s after it was due"
    lines = len(cluster.log(scheduler).splitlines())
    return (
        False,
        f"40 s after it was due the gate is {'closed' if cluster.cycle().closed_at else 'still open'}, and the scheduler has logged {lines} lines",
    )


main(check)
