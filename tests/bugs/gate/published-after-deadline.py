#!/usr/bin/env python3
"""The replicas pause while a schedule is on its way to them, and then its scheduler pauses too.

The replicas go on 10 s after the deadline. The clock is a live one, with a lead that puts the gate
15 s from now. --control lets the scheduler run throughout.
"""

import signal
import time

from lib import CONTROL, Cluster, Stuck, calls, expect, main, records, unix

PUBLISH_WITHIN_S = 10


def check():
    due = int(time.time()) + 15
    start = (due // 900 + 2) * 900
    cluster = Cluster(
        areas=4,
        first_start=start,
        scheduler_config=f"[clock]\nlead_s = {start - due}\npublish_within_s = {PUBLISH_WITHIN_S}",
    )
    scheduler = cluster.schedulers[0]
    # A hard day takes about a second to solve, which leaves time to send the signals in.
    cluster.deliver(
        scheduler, "outages.csv", "element,row,from,until\ngenerator,2,,\ngenerator,4,,\n"
    )
    cluster.go_live([scheduler])
    if time.time() > due - 1:
        raise Stuck("setting up took too long")
    time.sleep(due - 0.1 - time.time())
    # A change just before the gate, so that the solve that began ahead is not used.
    cluster.deliver(
        scheduler, "outages.csv", "element,row,from,until\ngenerator,4,,\ngenerator,2,,\n"
    )
    seen = cluster.admin.overview()
    watch = calls.WatchFleetRequest(after=seen.revision, wait_ms=2000, gate_only=True)
    closed_at = (
        seen.cycle.closed_at
        or cluster.admin.call("WatchFleet", watch, records.Overview).cycle.closed_at
    )
    if not closed_at:
        raise Stuck("the gate was not seen closed")
    time.sleep(0.15)
    cluster.signal(signal.SIGSTOP, *cluster.replicas)
    time.sleep(4)
    if " published " in cluster.log(scheduler):
        raise Stuck("the schedule was published before the pause")
    if not CONTROL:
        cluster.signal(signal.SIGSTOP, scheduler)
    time.sleep(due + PUBLISH_WITHIN_S + 10 - time.time())
    cluster.signal(signal.SIGCONT, *cluster.replicas)
    time.sleep(3)
    cluster.signal(signal.SIGCONT, scheduler)
    ended = expect("cycle 1 to end", lambda: cluster.ended(1))
    late_s = unix(ended.at) - unix(closed_at) - PUBLISH_WITHIN_S
    if not ended.HasField("schedule"):
        return True, "the cycle was skipped"
    time.sleep(2)
    followed = sum(
        cluster.view(area).status.last_report.verification.verdict == records.VERDICT_PASSED
        for area in cluster.areas
    )
    return late_s <= 0, (
        f"published {late_s:.1f} s after its deadline; "
        f"{followed} of {len(cluster.areas)} areas passed it"
    )


main(check)
