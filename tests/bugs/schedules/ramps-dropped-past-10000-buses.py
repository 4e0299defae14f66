"""A generator changes by at most `ramp_mw` between periods, and ramps start from the last schedule.

A grid has a cheap generator that ramps 400 MW, and a dear one with no limit. After the first schedule, the forecast rises by 15%.
Its outputs pass 32 MB. To keep the solve short, that comes from 60,000 branches between 1,000 buses. With `--control` it has 10,000 branches.
"""

import math

from harness import CONTROL, main
from harness.grids import Exchange, tree

RAMP_MW = 400


def check():
    x, day = Exchange(), lambda n: 1 + 0.05 * math.sin(n * math.pi / 48) + 0.02 * math.sin(n * 2.4)
    x.begin({
        "transmission.m": tree(1000, 8000, circuits=10 if CONTROL else 60),
        "profiles.csv": x.profiles(day),
        "units.csv": f"generator,limit_profile,floor_profile,ramp_mw,response\n1,,,{RAMP_MW},\n",
    })  # fmt: skip
    before = x.schedule()["generators"][0]["p_mw"][0]
    x.expect(
        "the forecast",
        lambda: (
            x.put("scheduler", "profiles.csv", x.profiles(lambda n: 1.15 * day(n)), 60)[0] == 200
        ),
    )
    files = x.schedule()
    step = files["generators"][0]["p_mw"][0] - before
    violations = (x.folder("scheduler") / "outputs/violations.csv").read_text().splitlines()[1:]
    return abs(step) < RAMP_MW + 0.01, (
        f"generator 1 moves {step:.1f} MW from one cycle into the next, with a ramp of {RAMP_MW};"
        f" violations.csv has {len(violations)} rows, and the schedule's alarms are {files['alarms']};"
        f" the scheduler's are {list(x.ping(1).scheduler_alarms)}, with /health {x.health('scheduler')[0]}"
    )


main(check)
