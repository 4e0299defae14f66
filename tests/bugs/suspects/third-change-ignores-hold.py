#!/usr/bin/env python3
"""Two areas get a new forecast after the gate, one after the other. Then the administrator holds a third, before publication.

With --revoke that area's key is revoked instead. --control has only one late forecast.
The scheduler is 60 ms away, and is paused between its attempts only so that the steps fall in this order.
"""

import signal
import sys
import time

from lib import CONTROL, TOP, Cluster, Link, Stuck, calls, expect, main, records, rows


def new_weather(cluster, area):
    header, *lines = (TOP / area / "input/profiles.csv").read_text().splitlines()
    cells = [line.split(",") for line in lines]
    body = [",".join([row[0], *(f"{float(it) * 0.97:.5f}" for it in row[1:])]) for row in cells]
    cluster.deliver(area, "profiles.csv", "\n".join([header, *body, ""]))
    expect("a withdrawal", lambda: not cluster.view(area).status.basis.HasField("summary"))


def check():
    cluster = Cluster(areas=4, with_ties=False)
    scheduler, held = cluster.schedulers[0], cluster.areas[3]
    links = [Link(port, 0.06).port for port in cluster.ports.values()]
    cluster.configure(scheduler, 'folder = "input"\nstate = "state"\n', ports=links)
    cluster.go_live([scheduler])
    time.sleep(2)
    cluster.signal(signal.SIGSTOP, scheduler)
    cycle = cluster.close()
    frozen = lambda: cluster.admin.call(
        "ReadFrozen", calls.ReadFrozenRequest(cycle=cycle), records.Frozen
    )
    for count, area in enumerate(cluster.areas[: 1 if CONTROL else 2], 1):
        new_weather(cluster, area)
        cluster.signal(signal.SIGCONT, scheduler)
        expect(
            "the scheduler's attempt",
            lambda: frozen().refreezes == count or cluster.ended(cycle),
            20,
        )
        cluster.signal(signal.SIGSTOP, scheduler)
    order = ["revoke", f"area:{held}", "--ca", "ca"] if "--revoke" in sys.argv else ["hold", held]
    print(cluster.flexgate("admin", *order, "--note", "men on the line").strip())
    if cluster.ended(cycle):
        raise Stuck("the schedule came before the order")
    cluster.signal(signal.SIGCONT, scheduler)
    if not expect("the cycle to end", lambda: cluster.ended(cycle)).HasField("schedule"):
        return True, "the cycle was skipped"
    part = cluster.admin.setpoints(held, cycle)
    if not part.basis.HasField("summary"):
        return True, f"{held} is on fallback"
    time.sleep(3)
    verdict = records.Verdict.Name(cluster.view(held).status.last_report.verification.verdict)
    following = (
        rows(TOP / held / "state/outputs/setpoints.csv") if "--revoke" not in sys.argv else []
    )
    return False, (
        f"after `admin {order[0]}` succeeded, the schedule dispatches {held} on version {part.basis.summary.version}, "
        f"at {part.periods[0].p_mw:.2f} MW for a fallback of {cluster.fallback(held):.2f}; {verdict}, {len(following)} periods of outputs"
    )


main(check)
