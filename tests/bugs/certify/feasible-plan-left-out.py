"""An area's set holds its plan, if that is safe.

Two wind farms give all that they have, and the area's two small batteries are empty. The harness's power flow finds
that the plan keeps every limit. With `--control` the larger battery is half full.
"""

import numpy as np
from harness import CONTROL, TOP, Stuck, main
from harness.model import Model
from harness.networks import town
from harness.summaries import certified
from scipy import sparse
from scipy.optimize import linprog

FARM = dict(kind="wind", p_mw=60.0, q_mvar=20.0, profile="wind")
STORE = dict(kind="battery", q_mvar=0.0, efficiency=0.95)
DEVICES = [
    dict(FARM, id="near", bus=2),
    dict(FARM, id="far", bus=3),
    dict(STORE, id="shop", bus=2, p_mw=0.5, e_mwh=1.0, soc=0.5 if CONTROL else 0.0),
    dict(STORE, id="house", bus=3, p_mw=0.01, e_mwh=0.01, soc=0.0),
]
LINES = [[1, 2, 0.03, 0.1, 0.0, 0.0, 0.0, 0.0], [2, 3, 0.03, 0.06, 0.0, 0.0, 0.0, 0.0]]
AREA = town(DEVICES, periods=8) | dict(branches=LINES)


def distance(summary, plans):
    """From the nearest series in the set, by the largest difference in P or Q."""
    size, ones = summary.T * summary.w, np.ones((plans.size, 1))
    exchanges = sparse.eye(size).tocsr()[np.arange(size) % summary.w < 2]
    rows = sparse.bmat([[summary.A, None], [exchanges, -ones], [-exchanges, -ones]])
    most = np.r_[summary.b, plans.ravel(), -plans.ravel()]
    found = linprog(np.r_[np.zeros(size), 1], rows, most, bounds=(None, None))
    if not found.success:
        raise Stuck(found.message)
    return found.fun


def check():
    summary, model = certified(AREA, TOP), Model(AREA)
    plans = np.array([it["plan"] for it in summary.periods])
    if broken := model.judge(plans @ [1, 1j], model.plan + 0j, 1.0, 0):
        raise Stuck(f"the plan isn't safe: {broken}")
    off = distance(summary, plans)
    return off <= 0.001, f"the set's nearest series is {1000 * off:.0f} kVA from the safe plan"


main(check)
