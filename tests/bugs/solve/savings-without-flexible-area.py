"""The generators' least outputs are far above the load, and a weak coupler joins two buses. Every area is on
fallback, so nothing can be saved. --control has the usual load and least outputs.
"""

import grid
import numpy as np
from lib import CONTROL, Exchange, Stuck, main


def check():
    exchange = Exchange(areas=12, seed=4, replicas=1, threads=1)
    case = exchange.case
    new = case["bus"][:, 0].max() + 1
    coupler = [9, new, 0, 0, 0, 20, 0, 0, 0, 0, 1, -360, 360]
    line = [12, new, 0.01, 0.1, 0.02, 30, 0, 0, 0, 0, 1, -360, 360]
    case["bus"] = np.vstack([case["bus"], [new, 1, 3, 0.6, 0, 0, 1, 1, 0, 110, 1, 1.06, 0.94]])
    case["branch"] = np.vstack([case["branch"], coupler, line])
    if not CONTROL:
        case["gen"][:, grid.PMIN] = 0.4 * case["gen"][:, grid.PMAX]
    loads = [(1 if CONTROL else 0.15) * float(0.8 + 0.2 * np.sin(n / 15)) for n in range(96)]
    answer = exchange.gate(grid.Day(case, exchange.interfaces, loads))
    if isinstance(answer, str):
        raise Stuck(answer)
    savings = answer.costs["cost_on_plan"] - answer.costs["cost"]
    return abs(savings) < 10, f"with every area on fallback, it claims savings of {savings:.0f}"


main(check)
