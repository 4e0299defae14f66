"""`cost` counts only the moves, and no schedule nearby costs less than `cost_lower_bound`.

Three plants have plans, and there is no area, so the cost is the sum of `moves.csv`. The second plant is starting,
and has a `response`. Every branch is a contingency, and the schedule is secure. With `--control` it has no `response`.
With `--rigid` it isn't starting, but has no range at all.
"""

import sys

from harness.played import Played, bus, grid, line, plant
from harness.script import CONTROL, main
from harness.secure_exchange import case_text

MOST_MW, LEAST_MW = (40, 40) if "--rigid" in sys.argv else (200, 80)
CASE = grid(
    [bus(1, kind=3), bus(2, 150)],
    [plant(1, 200), plant(2, MOST_MW, least_mw=LEAST_MW), plant(2, 400)],
    [line(1, 2, 0.02, 300)] * 2,
    [20, 40, 90],
)
UNITS = f"""generator,response,plan_profile,price_up,price_down
1,1,first,30,-15
2,{"" if CONTROL else 9},second,50,-30
3,1,third,100,-25
"""
SHARES = dict(load=1, first=0.22, second=40 / MOST_MW, third=0.3)


def check():
    x = Played()
    x.begin(
        {
            "transmission.m": case_text(CASE),
            "profiles.csv": x.profiles(**{name: [it] * 8 for name, it in SHARES.items()}),
            "units.csv": UNITS,
            "contingencies.csv": "contingency,element,row\n*,branch,*\n",
        }
    )
    files = x.schedule()
    costs, moves = files["costs"], sum(float(it["cost"]) for it in x.table("moves.csv"))
    return (
        abs(costs["cost"] - costs["penalty"] - moves) < 1
        and costs["cost_lower_bound"] < moves + costs["penalty"] + 1,
        f"the moves cost {moves:.1f}, but the cost is {costs['cost']:.1f} and the lower bound {costs['cost_lower_bound']:.1f}, with a penalty of {costs['penalty']:.1f}; {files['ending']}, alarms: {files['alarms']}",
    )


main(check)
