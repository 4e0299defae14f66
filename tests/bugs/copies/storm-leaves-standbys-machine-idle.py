"""docs/pool.md: with `help_in_storms`, an idle machine takes areas whose standbys it has, and a handover keeps the summary.

Only one machine's areas get a forecast, and it has one core. Some must get their full summaries on the other, and
none may be without a summary once it has had a coarse one. The control lacks `help_in_storms`, so none may move.
"""

import os
import time

from harness import CONTROL, calls, main, records
from harness.formats import scaled_profiles
from harness.pool import Pool

# No period may begin meanwhile, since the harness's meters read what no forecast says.
Pool.PERIODS_AHEAD = 2


def check():
    cores = [str(it) for it in sorted(os.sched_getaffinity(0))]
    pinned = {"m1": ",".join(cores[1:3] or cores), "m2": cores[0]}
    pool = Pool(machines=2, areas=40, buses="2500-3000", cores=pinned, generate=["--mix=plain"])
    pool.STEP_S = 300
    pool.list_machines("m1", "m2", head="balance = false")
    pool.start("m1", "m2")
    pool.settle()
    settled = time.monotonic()
    pool.cycle_passes()
    pool.expect("summaries", lambda: all(map(pool.has_summary, pool.areas)))
    pool.settle()
    # An area that has just come to a machine stays there.
    time.sleep(max(0, settled + 30 - time.monotonic()))

    on_m2 = lambda: {name for name, it in pool.state_of()["areas"].items() if it["active"] == "m2"}
    stormed, cycle = on_m2(), pool.cycle().number
    bases = lambda: {
        it.area: it.basis.summary for it in pool.overview().areas if it.area in stormed
    }
    before = bases()
    weather = lambda it: scaled_profiles(
        pool.dated(pool.fleet / "areas" / it / "profiles.csv"), 0.9
    )
    pool.post(pool.pack({it: {"profiles.csv": weather(it)} for it in stormed}))
    pool.list_machines(
        "m1", "m2", head="balance = false\n" + "help_in_storms = true" * (not CONTROL)
    )
    had_coarse, lost = set(), set()

    def has_ended():
        new = {name: it for name, it in bases().items() if it.version > before[name].version}
        lost.update(had_coarse - new.keys())
        had_coarse.update(new)
        return sum(it.quality == records.QUALITY_FULL for it in new.values()) == len(stormed)

    pool.expect("the storm's summaries", has_ended)
    span = calls.Span(first_cycle=cycle, limit=1000)
    events = lambda it: pool.ask("ListEvents", calls.ListEventsRequest(span=span, area=it)).items
    after_start = lambda it: "".join(event.detail for event in events(it)).partition("started as")[
        2
    ]
    helped = sorted(it for it in stormed if "(full)" in after_start(it))
    lost.update(it for it in stormed if "(coarse)" in after_start(it))
    pool.cycle_passes()
    failed = [it for it in stormed if pool.results(it)[cycle].verdict != records.VERDICT_PASSED]
    line = f"the idle machine finished {helped}; lost a summary: {lost}; not passed: {failed}"
    return bool(helped) != CONTROL and not lost and not failed, line


main(check)
