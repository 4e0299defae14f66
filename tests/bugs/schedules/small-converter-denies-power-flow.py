"""A grid that outlasts each listed contingency is called secure.

A becalmed farm has converters of 300 and 2 Mvar. One of two parallel cables trips, which only relieves the large one.
With `--control` the small one has no range of Q at all, which is less help.
"""

from harness import CONTROL, main
from harness.secure_exchange import Exchange, case_text

RATING, MVAR = 150, 0
TRIPS = "cable,branch,6"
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
            [4, 5, 0.0005, 0.02, 1, 400, 400, 400, 0, 0, 1],
        ],
        "dcline": [link(4, 3, 300), link(6, 3, 0 if CONTROL else 2)],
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
    return not security["unsecured"], security["statement"]


main(check)
