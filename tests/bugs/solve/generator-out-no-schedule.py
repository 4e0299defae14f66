#!/usr/bin/env python3
"""Generated fleets as they are, with one generator out, on days when the areas' flexibility is about enough.

Each day must get a schedule: with no violation, or with the least and an alarm. If one doesn't, the same gate
is given cases that differ only by a generator of 0 MW, to show that a schedule within every limit exists.
--control leaves the outage out.
"""

import grid
from lib import CONTROL, Exchange, main

DAYS = [
    (102, 2, 1.0),
    (103, 4, 0.872),
    (106, 4, 1.128),
]  # The fleet's seed, the generator, and a factor on the grid's own load.


def check():
    failed, feasible = 0, 0
    for seed, generator, load in DAYS:
        exchange = Exchange(areas=4, seed=seed)
        exchange.live()
        day = exchange.fleet_day(load, [] if CONTROL else [("generator", generator, 0, 96)])
        answer = exchange.gate(day, tries=2)
        print(f"seed {seed}:", answer if isinstance(answer, str) else answer.costs, flush=True)
        if isinstance(answer, str):
            failed += 1
            if failed == 1 and exchange.witness(
                day, (grid.with_reserve(day.case, price, 0) for price in (300, 200, 1000, 500))
            ):
                print(
                    "  the same summaries have a schedule that keeps every limit, by our own AC equations"
                )
                feasible += 1
        exchange.end()
    if failed:
        return (
            False,
            f"{failed} of {len(DAYS)} days with one generator out got no schedule; {feasible} was shown to be feasible",
        )
    return True, f"all {len(DAYS)} days got a schedule"


main(check)
