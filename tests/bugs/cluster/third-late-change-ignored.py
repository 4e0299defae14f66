"""The brief: a schedule names no superseded version, and no summaries from before a feeder's switch.

Five real areas, and a scheduler that needs a second or so for 1,500 buses. Just after the gate, a new forecast reaches
three areas, one during each solve. With `--tie` the third change is a tie's switch. With `--control` only the last two changes come.
"""

import sys
import time

from harness import CONTROL, Cluster, Stuck, calls, main, records, say
from harness.grids import tree

TIE = "--tie" in sys.argv


def new_forecast(x, area):
    header, *lines = x.held(area, "profiles.csv").splitlines()
    scaled = (
        ",".join([time, *(f"{float(it) * 0.7:.5f}" for it in rest)])
        for time, *rest in (it.split(",") for it in lines)
    )
    x.deliver(area, "profiles.csv", "\n".join([header, *scaled, ""]))


def check():
    x = Cluster(areas=5)
    x.deliver("scheduler-1", "transmission.m", tree(1500))
    x.go_live(["scheduler-1"])
    tie, neighbour = "t001", x.view("a001").ties["t001"].neighbour
    last = (
        (lambda: x.switch("a001", tie, neighbour, time.time()))
        if TIE
        else lambda: new_forecast(x, "a001")
    )
    changes = [lambda: new_forecast(x, "a003"), lambda: new_forecast(x, "a004"), last][CONTROL:]

    new_forecast(x, "a005")  # A last summary comes just before the gate, so no schedule is ready.
    x.wait_for_summaries()
    cycle = x.close()
    refreezes = lambda: x.ask("ReadFrozen", calls.ReadFrozenRequest(cycle=cycle)).refreezes
    for count, change in enumerate(changes):
        x.expect("the next solve", lambda: refreezes() >= count or x.ended(cycle))
        change()
    if not x.expect("the cycle to end", lambda: x.ended(cycle)).HasField("schedule"):
        return True, "the cycle was skipped"

    events = x.admin.timeline("a001", cycle)
    closed = next(n for n, it in enumerate(events) if it.kind == records.EVENT_KIND_CLOSED)
    for it in events[closed:]:
        say(" ", it.revision, it.at, it.detail[:110])
    kind = records.EVENT_KIND_SWITCHED if TIE else records.EVENT_KIND_WITHDREW
    changed, published = (
        next((it for it in events[closed:] if it.kind == k), None)
        for k in (kind, records.EVENT_KIND_PUBLISHED)
    )
    if not changed or changed.revision > published.revision:
        raise Stuck("the last change came after the schedule")
    named = {
        it: x.admin.setpoints(it, cycle).basis.summary.version
        for it in ["a001", neighbour][: 1 + TIE]
    }
    if not any(named.values()):
        return True, f"{list(named)} got the fallback"
    results = {it: x.result(it, cycle).verification for it in named}
    results = {
        area: f"{records.Verdict.Name(it.verdict)} {it.detail}" for area, it in results.items()
    }
    return False, (
        f"the registry acknowledged {changed.detail!r} at revision {changed.revision}, and at {published.revision} published"
        f" on the versions from before it, {named}, with the alarms {list(x.ended(cycle).schedule.alarms)}: {results}"
    )


main(check)
