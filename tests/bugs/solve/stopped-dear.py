#!/usr/bin/env python3
"""The same day is scheduled twice: at the generated prices, and with every price stated in a unit 50 times as large.

That changes nothing in the problem, so the two must cost the same. One generator is out. The second day has
prices ten times the generated ones, as in kroner. --control leaves the outage out.
"""

from lib import CONTROL, Exchange, Stuck, main

DAYS = [
    (5, 4, 1.08, 1),
    (1, 4, 1.0, 10),
]  # The fleet's seed, the generator, a factor on the grid's own load, and one on all prices.


def costs(seed, generator, load, money):
    exchange = Exchange(areas=4, seed=seed, money=money)
    exchange.live()
    day = exchange.fleet_day(load, [] if CONTROL else [("generator", generator, 0, 96)])
    answer = exchange.gate(day)
    exchange.end()
    if isinstance(answer, str) or not all(it.is_lawful() for it in answer.replay(day)):
        raise Stuck(f"no schedule within every limit at prices times {money}")
    found = [answer.costs[name] / money for name in ("cost", "cost_on_plan", "cost_lower_bound")]
    print(
        f"seed {seed}, prices times {money}: cost %.0f, on plan %.0f, lower bound %.0f"
        % tuple(found),
        flush=True,
    )
    return found


def check():
    excesses = []
    for seed, generator, load, money in DAYS:
        (cost, on_plan, _), (least, same_on_plan, _) = (
            costs(seed, generator, load, it) for it in (money, 0.02)
        )
        if abs(on_plan / same_on_plan - 1) > 1e-4:
            raise Stuck("the two runs did not have the same problem")
        excesses.append(cost / least - 1)
    return max(excesses) < 0.01, "the schedules cost " + " and ".join(
        f"{it:+.1%}" for it in excesses
    ) + " against the same days in another unit of money"


main(check)
