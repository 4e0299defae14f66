#!/usr/bin/env python3
"""The generated grid has a reserve of 1 MW at 3,000 a MWh, which is never needed. One other generator is out.

The day is feasible, and must get a schedule. If it doesn't, the same gate is given the case with that reserve at 100,
to show a schedule within every limit. --control prices the reserve at 100 from the start.
"""

import grid
from lib import CONTROL, Exchange, main

DAYS = [(2, 4, 2), (202, 8, 4)]  # The fleet's seed, its areas, and the generator that is out.


def check():
    failed, feasible = 0, 0
    for seed, areas, generator in DAYS:
        exchange = Exchange(areas=areas, seed=seed)
        exchange.live()
        case = grid.with_reserve(exchange.case, 100 if CONTROL else 3000)
        day = exchange.fleet_day(1.0, [("generator", generator, 0, 96)], case)
        answer = exchange.gate(day, tries=2)
        print(f"seed {seed}:", answer if isinstance(answer, str) else answer.costs, flush=True)
        if isinstance(answer, str):
            failed += 1
            if witness := exchange.witness(day, [grid.with_reserve(exchange.case, 100)]):
                print(
                    f"  at 100 the same summaries keep every limit, and the reserve gives {witness.generation[:, -1].real.max():.3f} MW at most"
                )
                feasible += 1
        exchange.end()
    if failed:
        return (
            False,
            f"an idle reserve's price left {failed} of {len(DAYS)} days with no schedule; {feasible} shown to be feasible",
        )
    return True, f"all {len(DAYS)} days got a schedule"


main(check)
