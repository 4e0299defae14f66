"""Two generators bid a negative price, on a day of constant light load. Every area is on fallback.

Our own optimal power flow looks for a schedule within 0.1 rad and 0.1 pu of the published one that keeps every
limit, and costs less than `cost_lower_bound`. --control has them bid +5.
"""

import numpy as np
from harness import CONTROL, Stuck, main, opf, transmission
from harness.solves import Solves


def check():
    exchange = Solves(areas=4, seed=4)
    exchange.case["gencost"][[1, 3], 4:] = [0, 5 if CONTROL else -5, 0]
    day = transmission.Day(exchange.case, exchange.interfaces, [0.4] * 96)
    answer = exchange.solve(day)
    print(answer.costs)
    published, random, found = answer.voltages[0], np.random.default_rng(0), []
    for _ in range(20):
        start = published * random.uniform(0.92, 1.08, len(published))
        voltages, generation = opf.solve(
            day, 0, answer.exchanges, start, answer.generation[0], near=published
        )
        ours = day.replay(0, answer.exchanges, voltages, generation)
        away = max(
            abs(abs(voltages) - abs(answer.voltages)).max(),
            abs(np.angle(voltages / answer.voltages)).max(),
        )
        if (
            ours.is_lawful()
            and ours.overload_mva == 0
            and abs(ours.lacking).max() < 1e-5
            and away < 0.1
        ):
            found.append((24 * ours.cost_per_hour, away))
    if not found:
        raise Stuck("our own solve found nothing")
    (cost, away), bound = min(found), answer.costs["cost_lower_bound"]
    return cost > bound - 2e-5 * abs(
        bound
    ), f"the lower bound is {bound:.2f}, and a schedule {away:.3f} pu or rad away costs {cost:.2f}"


main(check)
