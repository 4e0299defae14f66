"""A line is switched from one busbar of a station to the other, and the case is refused as renumbered.

Every bus keeps its number and its own name, which is the manual's cure. But "Mill BB1" and "Mill BB2"
have consecutive numbers, so the names are dropped as counted. The control calls them A and B.
With --unnamed no bus has a name, except in the control.
"""

import sys

from harness import CONTROL, main
from harness.secure_exchange import Exchange, case_text

NAMES = "'Mill A'; 'Mill B'" if CONTROL else "'Mill BB1'; 'Mill BB2'"


def case(busbar):
    kinds = (100, 3, 0), (200, 1, 90), (310, 1, 60), (311, 1, 25)
    lines = [(100, 200, 0.002, 0.02), (200, busbar, 0.003, 0.03), (310, 311, 0, 0)]
    tables = {
        "baseMVA": 100,
        "bus": [[n, kind, p, p / 5, 0, 0, 1, 1, 0, 400, 1, 1.05, 0.95] for n, kind, p in kinds],
        "gen": [[100, 0, 0, 150, -150, 1, 100, 1, 400, 0]],
        "gencost": [[2, 0, 0, 3, 0.001, 20, 0]],
        "branch": [[*it, 0, 300, 0, 0, 0, 0, 1] for it in lines],
    }
    if "--unnamed" in sys.argv and not CONTROL:
        return case_text(tables)
    return case_text(tables) + f"mpc.bus_name = {{'Plant'; 'Town'; {NAMES}}};\n"


def check():
    x = Exchange(periods=4, replicas=1)
    x.add_area("a", 5, 1)
    x.begin({"transmission.m": case(310), "interfaces.csv": "area,bus\na,310\n"})
    answer = x.put("scheduler", "transmission.m", case(311), 30)
    return answer[0] == 200, f"PUT answered {answer}"


main(check)
