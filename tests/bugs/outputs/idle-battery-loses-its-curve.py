"""A battery on a Q(U) curve has no valid reading, so it stays idle. Its curve goes on acting.

The other battery's outputs must still keep the line's rating across the band, and make the setpoint.
With `--control` both batteries are read.
"""

import time

from harness import CONTROL, main, yard
from harness.formats import charge_text, iso, rows
from harness.plant import battery

BAND = (1.03, 1.05)


def check():
    curved = battery("curved", 2, 1, 0.5) | dict(q_mvar=0.9, q_of_u="0.97:0 1.05:-0.9")
    x = yard.site(
        [battery("big", 2, 4, 3) | dict(q_mvar=0.8), curved],
        load={0: 2.8},
        toml=yard.settings(BAND),
    )
    x.deliver(
        "area",
        "charge.csv",
        charge_text(iso(x.now()), {"big": 3, "curved": 0.5 if CONTROL else ""}),
    )
    time.sleep(1.5)
    x.wait_for_summary(must=False)
    cycle = x.gate(0)
    verdict = x.verdict(cycle)
    x.go_to(0, 1)
    time.sleep(3)
    worst = max(x.plant.flow(0, BAND[0] + (BAND[1] - BAND[0]) * n / 20)[1] for n in range(21))
    made = x.plant.flow(0, sum(BAND) / 2)[0]
    asked = [
        complex(float(it["p_mw"]), float(it["q_mvar"]))
        for it in rows(x.plant.outputs / "setpoints.csv")
    ]
    miss = abs(made - asked[0]) if asked else 0
    return not x.orders(0) or worst < 1.001 and miss < 0.01, (
        f"{verdict}, on a summary: {x.on_summary(cycle)}; outputs {x.orders(0)}; the line reaches {worst:.1%} "
        f"within the band, and the setpoint is missed by {miss:.3f} MVA; {yard.signs(x)}; "
        f"warnings {x.status('area')['warnings']}"
    )


main(check)
