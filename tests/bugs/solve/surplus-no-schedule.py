#!/usr/bin/env python3
"""Generators have a least output, which in the night is a little more than the load. Every area is on fallback.

Each day must get a schedule, with the surplus stated and an alarm. --control leaves the least outputs at 0.
"""

import grid
from lib import CONTROL, Exchange, main

DAYS = [
    (5, 0.18, 0.9),
    (7, 0.2, 1.0),
    (6, 0.21, 0.9),
    (8, 0.18, 0.95),
]  # The grid's seed, Pmin over Pmax, and a factor on the load.


def check():
    exchange, failed = Exchange(areas=4, seed=1, cycles=900), 0
    for seed, least, load in DAYS:
        exchange.flexgate(
            "generate", "--areas=4", "--buses=40", f"--seed={seed}", f"--out=grid-{seed}"
        )
        case = grid.parse((exchange.top / f"grid-{seed}/transmission.m").read_text())
        case["gen"][:, grid.PMIN] = 0 if CONTROL else least * case["gen"][:, grid.PMAX]
        answer = exchange.gate(
            grid.Day(case, exchange.interfaces, [load * it for it in exchange.fleet_loads[:96]])
        )
        print(f"grid {seed}:", answer if isinstance(answer, str) else answer.costs, flush=True)
        if isinstance(answer, str):
            failed += 1
            exchange.skip()
            exchange.stop(*exchange.schedulers)  # So that no late failure counts for the next day.
    if failed:
        return (
            False,
            f"{failed} of {len(DAYS)} days with a few MW too much at night got no schedule",
        )
    return True, f"all {len(DAYS)} days got a schedule"


main(check)
