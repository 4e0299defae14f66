#!/usr/bin/env python3
"""One line of a ring is out on a heavy day, and at the peak one bus sags a little under its limit. Every area is on fallback.

Each day must get a schedule, with the excess stated and an alarm. --control leaves the outage out.
"""

import grid
from lib import CONTROL, Exchange, main

LOADS = [1.28, 1.29, 1.3, 1.31, 1.32]  # Factors on the grid's own load. The first breaks no limit.


def check():
    exchange, failed = Exchange(areas=4, seed=1, cycles=900), 0
    for load in LOADS:
        loads = [load * it for it in exchange.fleet_loads[:96]]
        answer = exchange.gate(
            grid.Day(
                exchange.case,
                exchange.interfaces,
                loads,
                [] if CONTROL else [("branch", 12, 0, 96)],
            )
        )
        print(
            f"load times {load}:", answer if isinstance(answer, str) else answer.costs, flush=True
        )
        if isinstance(answer, str):
            failed += 1
            exchange.skip()
            exchange.stop(*exchange.schedulers)  # So that no late failure counts for the next day.
    if failed:
        return (
            False,
            f"{failed} of {len(LOADS)} days with a bus at most 0.003 pu under its limit got no schedule",
        )
    return True, f"all {len(LOADS)} days got a schedule"


main(check)
