"""A unit that comes back from an outage at its Pmin is reported as passing its ramp, if it has a profile.

The unit has a Pmin of 200 MW and a ramp of 30. Its outage has no end, and is taken out of outages.csv when it is
back. The control leaves out its limit_profile. With --metered, the unit instead has tripped: its meter reads 0, and it is listed as out from the cycle's start.
"""

import sys

from harness import CONTROL, main
from harness.secure_exchange import Exchange, case_text, series

CASE = {
    "baseMVA": 100,
    "bus": [
        [1, 3, 0, 0, 0, 0, 1, 1, 0, 400, 1, 1.05, 0.95],
        [2, 2, 600, 100, 0, 0, 1, 1, 0, 400, 1, 1.05, 0.95],
    ],
    "gen": [[1, 0, 0, 350, -350, 1, 100, 1, 700, 0], [2, 0, 0, 200, -200, 1, 100, 1, 400, 200]],
    "gencost": [[2, 0, 0, 2, 40, 0], [2, 0, 0, 2, 20, 0]],
    "branch": [[1, 2, 0.002, 0.02, 0, 1000, 0, 0, 0, 0, 1]],
}
OUTAGES = "element,row,from,until\n"


def check():
    x = Exchange()
    files = {
        "transmission.m": case_text(CASE),
        "profiles.csv": x.profiles(load=[1] * 100, summer=[0.95] * 100),
    }
    if "--metered" in sys.argv:
        files["meter.csv"] = "time,generator,p_mw\n" + ("" if CONTROL else f"{x.at(-0.5)},2,0\n")
        x.begin(
            files
            | {
                "units.csv": "generator,ramp_mw\n2,30\n",
                "outages.csv": f"{OUTAGES}generator,2,{x.at(0)},\n",
            }
        )
    else:
        files["units.csv"] = (
            f"generator,ramp_mw,limit_profile\n2,30,{'' if CONTROL else 'summer'}\n"
        )
        x.begin(files | {"outages.csv": f"{OUTAGES}generator,2,{x.at(-8)},\n"})
        x.schedule()
        x.give("outages.csv", OUTAGES)
    last = x.schedule()
    mw, excess = series(last, "generators", "p_mw")[:3, 1].round(1), last["costs"]["ramp_excess_mw"]
    return (
        excess == 0,
        f"the unit was out, and then gives {mw} MW. ramp_excess_mw is {excess:.0f}, and the alarms are {last['alarms']}",
    )


main(check)
