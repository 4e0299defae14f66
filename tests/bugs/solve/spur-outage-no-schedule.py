#!/usr/bin/env python3
"""One area hangs on a single line, which outages.csv takes out for four hours, ten hours from now.

Two schedulers run on a clock. Each cycle must get a schedule, with an alarm if that area can't be supplied.
--control leaves the outage out.
"""

from lib import CONTROL, Exchange, expect, main

CYCLES = 3


def check():
    exchange = Exchange(
        areas=4,
        seed=1,
        schedulers=2,
        scheduler_config="[clock]\ncycle_s = 3600\npublish_within_s = 24",
    )
    skipped = 0
    for past in range(CYCLES):
        exchange.live()
        day = exchange.spur_day("a001", None if CONTROL else (40 - past, 56 - past))
        cycle, answer = exchange.cycle().number, exchange.gate(day, tries=1)
        print(f"cycle {cycle}:", answer if isinstance(answer, str) else answer.costs, flush=True)
        skipped += not expect("the cycle's end", lambda: exchange.ended(cycle), 60).HasField(
            "schedule"
        )
    if skipped:
        return (
            False,
            f"{skipped} of {CYCLES} cycles were skipped for all areas, over one area's outage ten hours ahead",
        )
    return True, f"all {CYCLES} cycles got a schedule"


main(check)
