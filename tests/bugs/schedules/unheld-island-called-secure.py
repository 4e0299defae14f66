"""An island has no power flow if the DC lines that are left lack the range of Q to hold it (docs/scheduler.md).

A becalmed farm's cables give 100 Mvar. The first converter takes them up, and its trip is listed. The second has no
range of Q at all, so nothing is left to hold a voltage. In `--control` it has 20 Mvar, which is still too little.
With `--helper` it has those 20 Mvar, and a compensator of 1 Mvar beside it.
"""

import sys

from harness import CONTROL, main
from harness.secure_exchange import Exchange, case_text

RATING, MVAR = 150, 100
HELPER = "--helper" in sys.argv and not CONTROL
TRIPS = "first,dc_line,1"
bus = lambda n, mw=0, b=0: [n, 3 if n == 1 else 2, mw, mw / 6, 0, b, 1, 1, 0, 400, 1, 1.05, 0.95]
gen = lambda at, mw, mvar: [at, 0, 0, mvar, -mvar, 1, 100, 1, mw, 0]
line = lambda a, b, mva=1000: [a, b, 0.0005, 0.02, 0, mva, mva, mva, 0, 0, 1]
link = lambda a, b, q: [a, b, 1, 0, 0, 0, 0, 1, 1, -60, 60, -q, q, -150, 150, 0, 0.02]


def check():
    x = Exchange()
    case = {
        "baseMVA": 100,
        "bus": [bus(1), bus(2), bus(3, 600), bus(4), bus(5, b=MVAR), bus(6)],
        "gen": [gen(1, 900, 450), gen(2, 900, 450), gen(3, 900, 450), gen(5, 100, 0)]
        + [gen(6, 0, 1)] * HELPER,
        "gencost": [[2, 0, 0, 3, 0.001, it, 0] for it in [20, 40, 60, 0] + [0] * HELPER],
        "branch": [line(1, 2), line(1, 3), line(2, 3), line(4, 5, RATING), line(6, 5, RATING)],
        "dcline": [link(4, 3, 150), link(6, 3, 20 if CONTROL or HELPER else 0)],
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
    return bool(security["unsecured"]), security["statement"]


main(check)
