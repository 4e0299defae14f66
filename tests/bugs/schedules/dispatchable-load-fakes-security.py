"""A dispatchable load is taken to hold its bus's voltage after a contingency, with any amount of Q.

A works of 200 MW and 66 Mvar, which would give way at 150 a MWh, is fed by two circuits. It is written
as MATPOWER's manual says: a generator with Pmin < 0 = Pmax. The control writes the same load in the bus
table. The schedule must then be secure, or say that it is not.
With --reserve, the contingency is a generator's, and the load is taken to make up part of the loss.
"""

import sys

from harness import CONTROL, main, say, until
from harness.aftermath import Grid
from harness.secure_exchange import Exchange, case_text, state

RESERVE = "--reserve" in sys.argv
P, Q = 200, 66
X, RATING = (0.02, 500) if RESERVE else (0.18, 230)


def case():
    own = (P, Q) if CONTROL else (0, 0)
    size = 150 if RESERVE else 400
    gen = [[1, 0, 0, 300, -300, 1, 100, 1, size, 0]] * 2 + [[2, -P, -Q, 0, -Q, 1, 100, 1, 0, -P]]
    cost = [[2, 0, 0, 3, 0.01, 30, 0]] * 2 + [[2, 0, 0, 3, 0, 150, 0]]
    return {
        "baseMVA": 100,
        "bus": [
            [1, 3, 0, 0, 0, 0, 1, 1, 0, 220, 1, 1.05, 0.95],
            [2, 1, *own, 0, 0, 1, 1, 0, 220, 1, 1.05, 0.9],
        ],
        "gen": gen[: 2 if CONTROL else 3],
        "gencost": cost[: 2 if CONTROL else 3],
        "branch": [[1, 2, X / 10, X, 0.02, RATING, 0, RATING, 0, 0, 1]] * 2,
    }


def check():
    x, grid, kind = Exchange(), Grid(case()), "generator" if RESERVE else "branch"
    x.begin(
        {
            "transmission.m": case_text(case()),
            "contingencies.csv": f"contingency,element,row\n*,{kind},*\n",
        }
    )
    files = x.schedule()
    voltages, outputs = state(files)
    say(files["security"]["statement"], "Alarms:", files["alarms"], "Outputs:", outputs[0].round(1))
    until(lambda: (x.out / "reactive.csv").exists(), 20)
    say("reactive.csv:", x.table("reactive.csv")[:2])
    for row in 0, 1:
        name = f"{kind}-{row + 1}"
        if name in files["security"]["unsecured"]:
            continue
        after = grid.after(voltages[0], outputs[0], *([[], [row]] if RESERVE else [[row]]))
        if after is None:
            return (
                False,
                f"{name} is called secure, but leaves no power flow if the load keeps its power",
            )
        share, excess = (after[1] / grid.rate_c).max(), (after[2] - grid.gen[:, 8]).max()
        if share > 1.005 or excess > 0.1:
            return False, (
                f"{name} is called secure, but if the load keeps its power, a branch is at {share:.1%} of rateC, "
                f"bus 2 at {abs(after[0][1]):.2f} pu, and a generator {max(excess, 0):.1f} MW past Pmax"
            )
    return True, files["security"]["statement"] + " A second power flow agrees."


main(check)
