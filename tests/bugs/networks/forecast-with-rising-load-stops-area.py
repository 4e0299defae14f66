"""A voltage-dependent load behind a regulator is forecast to give 1 kW in one period, 20 hours ahead.

The forecast gets 200, and the area then has no summary for any period. In the control it draws 1 kW.
With --restart the area is then restarted.
"""

import sys
import time

from harness import CONTROL, main, say, yard
from harness.plant import battery

LINES = [(1, 2, 0.001, 0.002, 4), (2, 3, 0.0005, 0.004, 4), (3, 4, 0.001, 0.002, 2)]
REGULATOR = (
    "regulators = [{ branch = 2, voltage_pu = [0.99, 1.01], ratio = [0.9, 1.1], step = 0.00625 }]\n"
)


def check():
    factory = dict(id="factory", bus=4, kind="load", p_mw=1, profile="factory")
    village = dict(id="village", bus=4, kind="load", p_mw=0.1, profile="half", const_z_p=0.3)
    x = yard.site(
        [battery("a", 2, 4, 3) | {"bus": 4}],
        load={0: 2.8, 1: 2.8},
        toml=REGULATOR + yard.settings(),
        lines=LINES,
        factory=factory,
        fixed=[village],
    )
    x.plant.fixed = [village | {"p_mw": 0.05, "profile": ""}]  # What it truly draws now.
    x.pass_gate(0)
    x.go_to(0, 1)
    say("before:", x.orders(0), f"{x.loading():.0%}")
    lines = yard.forecast_text(x, -2, 132).splitlines()
    lines[83] = lines[83].removesuffix("0.5") + ("0.01" if CONTROL else "-0.01")
    answer = x.put("area", "profiles.csv", "\n".join([*lines, ""]), 20)
    time.sleep(4)
    if "--restart" in sys.argv:
        x.stop("area")
        x.start("area")
        time.sleep(5)
    x.read()
    x.wait_for_summary(must=False)
    has = x.has_summary("t")
    return has and x.loading() < 1.001, (
        f"PUT answered {answer}; summary: {has}; outputs {x.orders(0)}; line at {x.loading():.0%}; "
        f"{x.status('area')['uncertified']}; {yard.signs(x)}"
    )


main(check)
