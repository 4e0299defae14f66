"""A secure schedule's `cost` includes the penalty of a guard that is too tight, while its `penalty` is 0.

Two long circuits feed a town, whose small plant is just enough to leave a power flow after either trips.
With no areas and no violation, `cost` must be the generators' cost. The control has a larger plant.
"""

import numpy as np
from harness import CONTROL, Stuck, main
from harness.secure_exchange import Exchange, case_text, series

PRICES, TOWN_MW = np.array([20, 80]), 400 if CONTROL else 230
CASE = {
    "baseMVA": 100,
    "bus": [
        [1, 3, 0, 0, 0, 0, 1, 1, 0, 400, 1, 1.05, 0.95],
        [2, 2, 1000, 100, 0, 0, 1, 1, 0, 400, 1, 1.05, 0.95],
    ],
    "gen": [[1, 0, 0, 900, -900, 1, 100, 1, 2000, 0], [2, 0, 0, 900, -900, 1, 100, 1, TOWN_MW, 0]],
    "gencost": [[2, 0, 0, 2, it, 0] for it in PRICES],
    "branch": [[1, 2, 0.008, 0.12, 0.3, 1400, 0, 0, 0, 0, 1]] * 2,
}


def check():
    x = Exchange()
    x.begin({"transmission.m": case_text(CASE), "units.csv": "generator,response\n1,1\n",
             "contingencies.csv": "contingency,element,row\n*,branch,*\n"})  # fmt: skip
    files = x.schedule()
    if files["alarms"]:
        raise Stuck(f"it should be an ordinary day: {files['alarms']}")
    costs, own = files["costs"], (series(files, "generators", "p_mw") @ PRICES).sum() / 4
    return max(costs["cost"] - costs["penalty"], costs["cost_lower_bound"]) < 1.001 * own, (
        f"the schedule is {files['ending']} and secure, and its outputs cost {own:.0f}. It states cost {costs['cost']:.0f}, "
        f"penalty {costs['penalty']:.0f} and cost_lower_bound {costs['cost_lower_bound']:.0f}"
    )


main(check)
