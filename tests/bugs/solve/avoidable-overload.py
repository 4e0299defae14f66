#!/usr/bin/env python3
"""A weak line can always be relieved by a town's own plant, though dearly. Elsewhere a generator is out, so areas are needed.

If an overload is published, our own optimal power flow looks for outputs that keep every limit in every period,
with the areas' published setpoints left as they are. --control leaves the outage out.
"""

import grid
import opf
from lib import CONTROL, Exchange, Stuck, main

DAYS = [(3, 2), (4, 2), (5, 4)]  # The fleet's seed, and the generator that is out.


def can_mend(day, answer, period):
    for start in (period, period - 1, period - 48):
        # flexgate allows itself 1 kW too.
        found = opf.solve(
            day,
            period,
            answer.exchanges,
            answer.voltages[start],
            answer.generation[start],
            slack_mva=1.5e-3,
        )
        if day.replay(period, answer.exchanges, *found).is_lawful():
            return True
    return False


def check():
    worst = []
    for seed, generator in DAYS:
        exchange = Exchange(areas=4, seed=seed)
        exchange.live()
        day = exchange.fleet_day(
            1.0, [] if CONTROL else [("generator", generator, 0, 96)], grid.with_town(exchange.case)
        )
        answer = exchange.gate(day)
        exchange.end()
        if isinstance(answer, str):
            raise Stuck(answer)
        print(f"seed {seed}:", answer.costs, flush=True)
        broken = [period for period, it in enumerate(answer.replay(day)) if not it.is_lawful()]
        if not broken:
            continue
        mended = sum(can_mend(day, answer, period) for period in broken)
        print(
            f"  {len(broken)} periods break a limit, and generators alone can mend {mended} of them",
            flush=True,
        )
        if mended > len(broken) / 2:
            worst.append(answer.loading[:, -1].max() / day.case["branch"][-1, grid.RATE])
    if worst:
        return (
            False,
            f"{len(worst)} of {len(DAYS)} schedules load a line to up to {max(worst):.0%} of its rating, which generators alone could avoid",
        )
    return True, "no overload was published that generators could have avoided"


main(check)
