"""N23: `mpc.if` is refused, since the scheduler can't keep it. A .mat case with it must not get a schedule that breaks it.

The scheduler's refusal of a .mat file says to use tools/convert. The case limits its one line to 80 MW by `mpc.if`.
The control has that limit as `rateA`.
"""

import numpy as np
import scipy.io
from harness import CONTROL, TOP, main, say
from harness.foreign import Exchange, Refused, convert


def check():
    mpc = {
        "version": "2",
        "baseMVA": 100.0,
        "bus": np.array(
            [
                [n, kind, mw, 0, 0, 0, 1, 1, 0, 220, 1, 1.05, 0.95]
                for n, kind, mw in ((1, 3, 0), (2, 2, 200))
            ]
        ),
        "gen": np.array([[n, 100.0, 0, 200, -200, 1, 100, 1, 300, 0] for n in (1, 2)]),
        "branch": np.array(
            [[1, 2, 0.001, 0.01, 0, 80 if CONTROL else 400, 0, 0, 0, 0, 1, -360, 360]]
        ),
        "gencost": np.array([[2.0, 0, 0, 2, price, 0] for price in (20, 90)]),
    }
    if not CONTROL:
        mpc["if"] = {"map": np.array([[1.0, 1]]), "lims": np.array([[1.0, -80, 80]])}
    scipy.io.savemat(TOP / "grid.mat", {"mpc": mpc})
    (TOP / "costs.csv").touch()
    try:
        case = convert(TOP / "grid.mat", None)
    except Refused as refusal:
        return not CONTROL, f"the converter refused it: {refusal}"
    if "mpc.if" in case:
        return True, "the case keeps mpc.if, for the scheduler to refuse"
    schedule = Exchange({"transmission.m": case, "interfaces.csv": "area,bus\nt,1\n"}).schedule()
    flow = schedule["flows"][0]["p_mw"][0]
    say("alarms:", schedule["alarms"])
    return flow < 80.1, f"the line carries {flow:.1f} MW against a limit of 80"


main(check)
