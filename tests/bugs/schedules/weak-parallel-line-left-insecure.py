"""A contingency is left unsecured, and called optimal, though ordinary redispatch secures it.

A 110 kV path of 40 MVA runs beside two 400 kV circuits, and takes 2% of the transfer after one of those trips. Moving some
of the transfer from wind at 0 a MWh to gas at 80 secures it. The control prices the wind at 60, and changes nothing else.
"""

import numpy as np
from harness import CONTROL, Stuck, main, say
from harness.aftermath import Grid
from harness.secure_exchange import Exchange, case_text, state

LOAD = np.array([0, 2500 + 300j])
CASE = {
    "baseMVA": 100,
    "bus": [
        [1, 3, 0, 0, 0, 0, 1, 1, 0, 400, 1, 1.05, 0.95],
        [2, 2, 2500, 300, 0, 0, 1, 1, 0, 400, 1, 1.05, 0.95],
    ],
    "gen": [[1, 0, 0, 800, -800, 1, 100, 1, 3000, 0], [2, 0, 0, 800, -800, 1, 100, 1, 1200, 0]],
    "gencost": [[2, 0, 0, 2, 60 if CONTROL else 0, 0], [2, 0, 0, 2, 80, 0]],
    "branch": [[1, 2, 0.001, 0.01, 0.5, 2700, 0, 2700, 0, 0, 1]] * 2
    + [[1, 2, 0.1, 0.47, 0, 40, 0, 40, 0, 0, 1]],
}


def worst(grid, v, output):
    return max((grid.after(v, output, [row])[1] / grid.rate_c).max() for row in range(3))


def check():
    x, grid = Exchange(), Grid(CASE)
    v = np.array([1.04, 1.035 * np.exp(-0.08j)])
    output = v * (grid.matrix(grid.closed) @ v).conj() + LOAD
    if (
        worst(grid, v, output) > 1
        or not (output.real > 0).all()
        or not (abs(output) < grid.gen[:, 8]).all()
    ):
        raise Stuck("the script's own dispatch is not secure")
    x.begin(
        {
            "transmission.m": case_text(CASE),
            "contingencies.csv": "contingency,element,row\n*,branch,*\n",
        }
    )
    files = [x.schedule() for _ in range(3)][-1]
    published = [it[0] for it in state(files)]
    say(files["alarms"])
    share = worst(grid, *published)
    return share < 1.005, (
        f"the third schedule is {files['ending']} with {published[1].real.round()} MW, and a trip loads the 110 kV path to {share:.1%}. "
        f"With {output.real.round()} MW it is at {worst(grid, v, output):.1%}"
    )


main(check)
