"""A new case that raises every rateC from 150 to the placeholder 9999 is taken, and the grid becomes "secure".

The control raises rateA in the same way, which is refused.
"""

from harness import CONTROL, main
from harness.aftermath import Grid
from harness.secure_exchange import Exchange, case_text, state


def case(rate_a=130, rate_c=150):
    return {
        "baseMVA": 100,
        "bus": [
            [1, 3, 0, 0, 0, 0, 1, 1, 0, 220, 1, 1.05, 0.95],
            [2, 2, 250, 50, 0, 0, 1, 1, 0, 220, 1, 1.05, 0.95],
        ],
        "gen": [[1, 0, 0, 200, -200, 1, 100, 1, 400, 0], [2, 0, 0, 200, -200, 1, 100, 1, 400, 0]],
        "gencost": [[2, 0, 0, 2, 20, 0], [2, 0, 0, 2, 60, 0]],
        "branch": [[1, 2, 0.005, 0.05, 0, rate_a, 0, rate_c, 0, 0, 1]] * 2,
    }


def check():
    x, grid = Exchange(), Grid(case())
    x.begin(
        {
            "transmission.m": case_text(case()),
            "contingencies.csv": "contingency,element,row\n*,branch,*\n",
        }
    )
    x.schedule()
    status, said = x.put(
        "scheduler",
        "transmission.m",
        case_text(case(rate_a=9999) if CONTROL else case(rate_c=9999)),
        30,
    )
    files = x.schedule()
    share = (grid.after(*(it[0] for it in state(files)), [0])[1] / grid.rate_c).max()
    return share < 1.005, (
        f'PUT answered {status} {said[:150]!r}. The next schedule says "{files["security"]["statement"]}" with '
        f"{len(files['alarms'])} alarms, and a trip loads the other circuit to {share:.1%} of its 150 MVA"
    )


main(check)
