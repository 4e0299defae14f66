"""Beside a violation that can't be avoided, one that can is left as it is, and is not called `unproven`.

A 110 kV path runs beside two 400 kV circuits, and is overloaded unless some wind gives way to gas. Elsewhere, the
only line to an area of 150 MW is out for works. The control lists no outage.
With --stranded, the area's bus stays live, but its own plant is 140 MW short.
"""

import sys

import numpy as np
from harness import CONTROL, Stuck, main, say
from harness.aftermath import Grid
from harness.secure_exchange import Exchange, case_text, state

bus = lambda n, mw=0: [n, 3 if n == 1 else 1, mw, mw / 8, 0, 0, 1, 1, 0, 400, 1, 1.05, 0.95]
CASE = {
    "baseMVA": 100,
    "bus": [bus(1), bus(2, 3600), bus(3)],
    "gen": [[1, 0, 0, 1500, -1500, 1, 100, 1, 4000, 0], [2, 0, 0, 1500, -1500, 1, 100, 1, 2000, 0]],
    "gencost": [[2, 0, 0, 2, 0, 0], [2, 0, 0, 2, 80, 0]],
    "branch": [[1, 2, 0.0008, 0.008, 0.5, 2700, 0, 0, 0, 0, 1]] * 2
    + [[1, 2, 0.1, 0.55, 0, 20, 0, 0, 0, 0, 1], [1, 3, 0.001, 0.01, 0, 300, 0, 0, 0, 0, 1]],
}


def check():
    x, grid = Exchange(), Grid(CASE)
    closed = np.array([True, True, True, False])
    v = np.array([1.04, 1.035 * np.exp(-0.095j), 0])
    own = (v * (grid.matrix(closed) @ v).conj())[:2] + [0, 3600 + 450j]
    if (
        (grid.loadings(v, closed) > grid.rate_a).any()
        or (own.real < 0).any()
        or (abs(own) > grid.gen[:, 8]).any()
    ):
        raise Stuck("the script's own dispatch is not lawful")
    x.add_area("town", 150, 30)
    plant = {"gen": [3, 0, 0, 50, -50, 1, 100, 1, 10, 0], "gencost": [2, 0, 0, 2, 80, 0]}
    more = {table: [*CASE[table], row] for table, row in plant.items() if "--stranded" in sys.argv}
    x.begin({"transmission.m": case_text(CASE | more), "interfaces.csv": "area,bus\ntown,3\n",
             "outages.csv": "element,row,from,until\n" + ("" if CONTROL else "branch,4,,\n")})  # fmt: skip
    files = [x.schedule() for _ in range(2)][-1]
    voltages, output = (it[0] for it in state(files))
    mva = grid.loadings(voltages, closed)[2]
    say(files["alarms"])
    return mva < 20.02, (
        f"the second schedule is {files['ending']} with {output.real.round()} MW, and loads the 110 kV path to {mva / 20:.1%}. "
        f"With {own.real.round()} MW it is at {grid.loadings(v, closed)[2] / 20:.1%}"
    )


main(check)
