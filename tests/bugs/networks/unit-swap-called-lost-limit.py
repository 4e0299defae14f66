"""A new case only takes one unit out of service and puts its neighbour in, and is refused for a "lost" limit.

The first has a capability curve and the second never had one. No limit changes. The schedule goes on with the stopped unit.
With --wide the second has Q limits of 9999 instead. In the control it stands at another bus.
"""

import sys

from harness import CONTROL, main
from harness.secure_exchange import Exchange, case_text, series

WIDE = "--wide" in sys.argv


def case(first_runs):
    curve, q = ([0] * 6, 9999) if WIDE else ([0, 300, -150, 150, -90, 90], 150)
    kinds = (1, 2, 0), (2, 3, 0), (3, 1, 250)
    return {
        "baseMVA": 100,
        "bus": [[n, kind, p, p / 5, 0, 0, 1, 1, 0, 400, 1, 1.05, 0.95] for n, kind, p in kinds],
        "gen": [
            [1, 0, 0, 150, -150, 1, 100, first_runs, 300, 0, *curve],
            [1 + CONTROL, 0, 0, q, -q, 1, 100, 1 - first_runs, 280, 0, *[0] * 6],
            [2, 0, 0, 150, -150, 1, 100, 1, 400, 0, *[0] * 6],
        ],
        "gencost": [[2, 0, 0, 3, 0.001, price, 0] for price in (20, 30, 70)],
        "branch": [[a, b, 0.001, 0.01, 0, 900, 0, 0, 0, 0, 1] for a, b in ((1, 2), (1, 3), (2, 3))],
    }


def check():
    x = Exchange(periods=4, replicas=1)
    x.begin({"transmission.m": case_text(case(1))})
    answer = x.put("scheduler", "transmission.m", case_text(case(0)), 30)
    told = series(x.schedule(), "generators", "p_mw")[0]
    return answer[0] == 200, f"PUT answered {answer}; the stopped unit is told {told[0]:.0f} MW"


main(check)
