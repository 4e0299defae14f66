"""A solar park that has a `response` still gets its share of every imbalance at night, when its limit_profile is 0.

Three plants of 900 MW supply 600 MW, so any one can be made up. In the control, the park is also listed in outages.csv for the night.
With --offshore, an idle wind farm behind a DC line makes each of its cables' trips "no power flow". Its control has a light wind.
"""

import sys

from harness import CONTROL, main
from harness.secure_exchange import Exchange, case_text

bus = lambda n, mw=0: [n, 3 if n == 1 else 2, mw, mw / 6, 0, 0, 1, 1, 0, 400, 1, 1.05, 0.95]
gen = lambda at, mw: [at, 0, 0, mw / 2, -mw / 2, 1, 100, 1, mw, 0]
line = lambda a, b: [a, b, 0.002, 0.02, 0.02, 1000, 0, 0, 0, 0, 1]


def check():
    x, is_offshore = Exchange(), "--offshore" in sys.argv
    case = {
        "baseMVA": 100,
        "bus": [bus(1), bus(2), bus(3, 600)],
        "gen": [gen(1, 900), gen(2, 900), gen(3, 900), gen(5 if is_offshore else 3, 200)],
        "gencost": [[2, 0, 0, 3, 0.001, it, 0] for it in (20, 40, 60, 0)],
        "branch": [line(1, 2), line(1, 3), line(2, 3)],
    }
    least = 0.05 if CONTROL and is_offshore else 0
    files = {"profiles.csv": x.profiles(load=[1] * 96, park=[least] * 48 + [0.8] * 48)}
    if is_offshore:
        case["bus"] += [bus(4), bus(5)]
        case["branch"] += [line(4, 5)] * 2
        case["dcline"] = [[4, 3, 1, 0, 0, 0, 0, 1, 1, -300, 300, -100, 100, -100, 100, 1, 0.02]]
        files["units.csv"] = "generator,limit_profile\n4,park\n"
        files["contingencies.csv"] = "contingency,element,row\n*,branch,*\n"
    else:
        files["units.csv"] = (
            "generator,limit_profile,response\n1,,900\n2,,900\n3,,900\n4,park,200\n"
        )
        files["contingencies.csv"] = "contingency,element,row\n*,branch,*\n*,generator,*\n"
        files["outages.csv"] = "element,row,from,until\n" + (
            f"generator,4,,{x.at(48)}\n" if CONTROL else ""
        )
    x.begin({"transmission.m": case_text(case), **files})
    last = x.schedule()
    return (
        not last["security"]["unsecured"],
        f"{last['security']['statement']} {last['alarms']} The penalty is {last['costs']['penalty']:.0f}",
    )


main(check)
