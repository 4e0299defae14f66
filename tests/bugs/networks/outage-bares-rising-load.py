"""An outage costs an area no summary for the sake of one period, 20 hours ahead.

Behind a regulator, a capacitive load is then offset by a reactor's, and the reactor goes out of service.
With `--control` the forecast has no such period.
"""

import time

from harness import CONTROL, main, yard
from harness.plant import battery
from harness.script import Stuck

LINES = [(1, 2, 0.001, 0.002, 40), (2, 3, 0.0005, 0.004, 40), (3, 4, 0.001, 0.002, 2)]
REGULATOR = (
    "regulators = [{ branch = 2, voltage_pu = [0.99, 1.01], ratio = [0.8, 1.2], step = 0.00625 }]\n"
)


def check():
    pair = [
        dict(id=name, bus=3, kind="load", p_mw=0, q_mvar=mvar, profile=profile, const_z_q=1)
        for name, mvar, profile in (("cables", 1, "half"), ("reactor", 3, ""))
    ]
    x = yard.site(
        [battery("a", 2, 4, 3) | {"bus": 4}],
        load={0: 1},
        toml=REGULATOR + yard.settings(),
        lines=LINES,
        factory=dict(id="factory", bus=4, kind="load", p_mw=1, profile="factory"),
        fixed=pair,
    )
    lines = yard.forecast_text(x, -2, 132).splitlines()
    lines[83] = lines[83].removesuffix("0.5") + ("0.5" if CONTROL else "-6")
    answer = x.put("area", "profiles.csv", "\n".join([*lines, ""]), 20)
    if answer[0] != 200:
        raise Stuck(f"the forecast got {answer}")
    x.wait_for_summary()
    answer = x.put("area", "outages.csv", "id\nreactor\n", 20)
    time.sleep(4)
    x.wait_for_summary(must=False)
    return x.has_summary("t"), f"PUT answered {answer}; {x.status('area')['uncertified']}"


main(check)
