"""Ramps start from a `meter.csv` that is dated in the period before.

A generator's listed outage ended a minute into that period. Eight minutes later it is metered at 250 MW, since it came back early. It ramps 100 MW,
and is the cheaper of two. With `--control` the outage ended two minutes earlier.
"""

from harness import CONTROL, iso, main
from harness.grids import Exchange, branch, bus, case, generator

METERED_MW, RAMP_MW = 250, 100


def check():
    x = Exchange()
    grid = case(
        [bus(1, kind=3), bus(2, 400, 50)],
        [generator(1, 500, 300)] * 2,
        [branch(1, 2, 0.01, 900)],
        [20, 80],
    )
    x.begin({
        "transmission.m": grid,
        "units.csv": f"generator,limit_profile,floor_profile,ramp_mw,response\n1,,,{RAMP_MW},\n",
        "outages.csv": f"element,row,from,until\ngenerator,1,,{iso(x.first - (960 if CONTROL else 840))}\n",
        "meter.csv": f"time,generator,p_mw\n{iso(x.first - 360)},1,{METERED_MW}\n",
    })  # fmt: skip
    files = x.schedule()
    told = files["generators"][0]["p_mw"][0]
    return abs(told - METERED_MW) < RAMP_MW + 0.01, (
        f"it is metered at {METERED_MW} MW, with a ramp of {RAMP_MW}, and told {told:.1f}; the alarms are {files['alarms']}"
    )


main(check)
