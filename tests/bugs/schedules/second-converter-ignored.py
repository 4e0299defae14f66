"""A grid is called secure if it outlasts each listed contingency, and only then.

A becalmed farm's cables give 100 Mvar, which either of two DC lines' converters can take up alone. Their trips are listed.
With `--unheld` the second has no range of Q. With `--small` it has 2 Mvar, and the trip is a cable's, which only relieves the first.
The control lists a line ashore instead.
"""

import sys

from harness import CONTROL, main
from harness.secure_exchange import Exchange, case_text

UNHELD, SMALL = "--unheld" in sys.argv, "--small" in sys.argv
RATING, MVAR = 150, 0 if SMALL else 100
RANGES = (300, 2) if SMALL else (150, 0 if UNHELD else 150)
TRIPS = "ashore,branch,1" if CONTROL else "cable,branch,6" if SMALL else "*,dc_line,*"
CABLES = [[4, 5, 0.0005, 0.02, 1, 400, 400, 400, 0, 0, 1]] * SMALL
bus = lambda n, mw=0, b=0: [n, 3 if n == 1 else 2, mw, mw / 6, 0, b, 1, 1, 0, 400, 1, 1.05, 0.95]
gen = lambda at, mw, mvar: [at, 0, 0, mvar, -mvar, 1, 100, 1, mw, 0]
line = lambda a, b, mva=1000: [a, b, 0.0005, 0.02, 0, mva, mva, mva, 0, 0, 1]
link = lambda a, b, q: [a, b, 1, 0, 0, 0, 0, 1, 1, -60, 60, -q, q, -150, 150, 0, 0.02]


def check():
    x = Exchange()
    case = {
        "baseMVA": 100,
        "bus": [bus(1), bus(2), bus(3, 600), bus(4), bus(5, b=MVAR), bus(6)],
        "gen": [gen(1, 900, 450), gen(2, 900, 450), gen(3, 900, 450), gen(5, 100, 0)],
        "gencost": [[2, 0, 0, 3, 0.001, it, 0] for it in (20, 40, 60, 0)],
        "branch": [
            line(1, 2),
            line(1, 3),
            line(2, 3),
            line(4, 5, RATING),
            line(6, 5, RATING),
            *CABLES,
        ],
        "dcline": [link(4, 3, RANGES[0]), link(6, 3, RANGES[1])],
    }
    x.begin(
        {
            "transmission.m": case_text(case),
            "profiles.csv": x.profiles(load=[1] * 96, park=[0] * 96),
            "units.csv": "generator,limit_profile\n4,park\n",
            "contingencies.csv": f"contingency,element,row\n{TRIPS}\n",
        }
    )
    security = x.schedule()["security"]
    return bool(security["unsecured"]) == (UNHELD and not CONTROL), security["statement"]


main(check)
