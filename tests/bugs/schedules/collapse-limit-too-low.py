"""A transfer that is held back against a collapse keeps 90% of what is secure.

Cheap power comes over two weak lines with no ratings, and either may trip. With `--control` they are strong.
"""

import numpy as np
from harness import CONTROL, Stuck, main
from harness.aftermath import Grid
from harness.secure_exchange import Exchange, case_text, state

LOAD_MW, REACTANCE = 160, 0.1 if CONTROL else 0.5
CASE = {
    "baseMVA": 100,
    "bus": [
        [1, 3, 0, 0, 0, 0, 1, 1, 0, 110, 1, 1.1, 0.9],
        [2, 1, LOAD_MW, 0, 0, 0, 1, 1, 0, 110, 1, 1.1, 0.9],
    ],
    "gen": [[1, 0, 0, 500, -500, 1, 100, 1, 500, 0], [2, 0, 0, 0, 0, 1, 100, 1, 300, 0]],
    "gencost": [[2, 0, 0, 2, 20, 0], [2, 0, 0, 2, 80, 0]],
    "branch": [[1, 2, 0, REACTANCE, 0, 0, 0, 0, 0, 0, 1]] * 2,
}


def is_secure(mw):
    """With the sending end at 1.1 pu, and no Q at the other."""
    angle = np.arcsin(mw / 100 * REACTANCE / 1.1**2) / 2
    voltages = 1.1 * np.array([1, np.cos(angle) * np.exp(-1j * angle)])
    return Grid(CASE).after(voltages, np.array([mw, LOAD_MW - mw], complex), [0]) is not None


def check():
    most = next(filter(is_secure, range(LOAD_MW, 0, -1)))
    x = Exchange(periods=1)
    trips = "contingency,element,row\n*,branch,*\n"
    x.begin({"transmission.m": case_text(CASE), "contingencies.csv": trips})
    voltages, outputs = (it[0] for it in state(x.schedule()))
    if Grid(CASE).after(voltages, outputs, [0]) is None:
        raise Stuck("the schedule itself collapses")
    sent = outputs[0].real
    return sent >= 0.9 * most, f"the schedule sends {sent:.1f} MW, and {most} MW outlast a trip"


main(check)
