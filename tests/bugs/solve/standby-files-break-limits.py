#!/usr/bin/env python3
"""Generators have a least output that is about the night's load, and the areas take up the rest. Two schedulers write their files.

Each schedule.json must be true of the generators and voltages that it holds. --control leaves the least outputs at 0.
"""

import grid
from lib import CONTROL, Exchange, main

DAYS = [(14, 0.18), (25, 0.18), (8, 0.19)]  # The fleet's seed, and Pmin over Pmax.


def check():
    false = []
    for seed, least in DAYS:
        exchange = Exchange(areas=4, seed=seed, schedulers=2)
        exchange.live()
        exchange.case["gen"][:, grid.PMIN] = (
            0 if CONTROL else least * exchange.case["gen"][:, grid.PMAX]
        )
        day = exchange.fleet_day()
        published = exchange.gate(day)
        for name in [] if isinstance(published, str) else exchange.schedulers:
            answer = exchange.answer(published.cycle, name)
            replays, role = (
                answer.replay(day),
                "publisher" if name == exchange.publisher(answer.cycle) else "standby",
            )
            unserved, overload = (
                max(it.unserved_mva for it in replays),
                max(it.overload_mva for it in replays),
            )
            stated = answer.costs["overload_mw"]
            print(
                f"seed {seed}, {role}: states {stated}; its files leave {unserved:.3f} MVA out of balance and overload by {overload:.3f}",
                flush=True,
            )
            if max(unserved, overload) > stated + 0.01:
                false.append((max(unserved, overload), stated, role))
        exchange.end()
    if false:
        return False, "the {2}'s files break a limit by {0:.3f} MVA under a stated {1}".format(
            *max(false)
        ) + f", on {len(false)} of {len(DAYS)} days"
    return True, "each scheduler's files bear out the figures that they state"


main(check)
