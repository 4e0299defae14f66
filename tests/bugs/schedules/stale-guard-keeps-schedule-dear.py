"""A limit that was learnt during a planned outage stays in force without it, and the bound takes it for real.

Two strong circuits and a weak one carry cheap power to a town. While a strong one is out, the loss of the
other leaves no power flow unless less is carried. The outage is called off after one cycle, and five
more cycles follow. The control never lists it. With --ends, the outage instead ends as listed, after a day.
The last schedule is compared with a nearby dispatch that a second power flow shows to be lawful and secure.
"""

import sys

import numpy as np
from harness import CONTROL, Stuck, main, say
from harness.aftermath import Grid
from harness.secure_exchange import Exchange, case_text, state

ENDS, LOAD, PRICES = "--ends" in sys.argv, np.array([0, 1000 + 200j]), np.array([20, 80])
CASE = {
    "baseMVA": 100,
    "bus": [
        [1, 3, 0, 0, 0, 0, 1, 1, 0, 400, 1, 1.05, 0.95],
        [2, 2, 1000, 200, 0, 0, 1, 1, 0, 400, 1, 1.05, 0.95],
    ],
    "gen": [[1, 0, 0, 900, -900, 1, 100, 1, 2000, 0], [2, 0, 0, 900, -900, 1, 100, 1, 1000, 0]],
    "gencost": [[2, 0, 0, 2, it, 0] for it in PRICES],
    "branch": [[1, 2, 0.05, 0.5, 0.1, 600, 0, 0, 0, 0, 1]]
    + [[1, 2, 0.004, 0.05, 0.5, 1400, 0, 0, 0, 0, 1]] * 2,
}
OUTAGES = "element,row,from,until\n"


def cheapest_nearby(grid, voltages):
    """The cost of an hour, with the town's angle turned by up to 0.08 rad. The bound's reach is 0.1."""
    costs = []
    for turn in np.linspace(0, 0.08, 17):
        v = voltages * [1, np.exp(-1j * turn)]
        output = v * (grid.matrix(grid.closed) @ v).conj() + LOAD
        fits = lambda mw: (mw > -0.05).all() and (mw < grid.gen[:, 8]).all()
        afters = [grid.after(v, output, [row]) for row in range(3)]
        is_lawful = (
            fits(output.real)
            and abs(output.imag).max() < 900
            and (grid.loadings(v, grid.closed) < grid.rate_a).all()
        )
        if is_lawful and all(it and (it[1] < grid.rate_c).all() and fits(it[2]) for it in afters):
            costs.append(output.real @ PRICES)
    return min(costs)


def check():
    x, grid = Exchange(), Grid(CASE)
    outage = "" if CONTROL else f"branch,3,{x.at(0)},{x.at(96)}\n"
    x.begin({"transmission.m": case_text(CASE), "outages.csv": OUTAGES + outage,
             "contingencies.csv": "contingency,element,row\n*,branch,*\n"})  # fmt: skip
    last = 98 if ENDS else 6
    for cycle in range(1, last + 1):
        if cycle == 2 and not ENDS:
            x.give("outages.csv", OUTAGES)
        files = x.schedule()
        voltages, outputs = state(files)
        if cycle in (1, 2, last):
            say(
                f"cycle {cycle}: {files['ending']}, cost {files['costs']['cost']:.0f}, first period's MW {outputs[0].real.round(1)}"
            )
    if files["flows"][2]["loading_mva"][0] == 0 or files["alarms"]:
        raise Stuck("the last cycle should be an ordinary one")
    _, firsts, counts = np.unique(
        (abs(voltages[:, 0]) * voltages[:, 1] / voltages[:, 0]).round(3), True, False, True
    )
    bound, own = (
        files["costs"]["cost_lower_bound"],
        counts @ [cheapest_nearby(grid, it) for it in voltages[firsts]] / 4,
    )
    dear = outputs[:, 1].real.max()
    return own > 0.995 * bound and dear < 10, (
        f"with nothing out, cycle {last} is {files['ending']}, runs the dear plant at {dear:.0f} MW, and has "
        f"cost_lower_bound {bound:.0f}. A lawful, secure schedule within 0.08 rad costs {own:.0f}"
    )


main(check)
