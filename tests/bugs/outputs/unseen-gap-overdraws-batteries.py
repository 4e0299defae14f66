"""A fault may only delay a schedule, or put an area on its fallback.

Period 1 has passed its verification, and needs most of a battery's charge. Just before it, the area is down for three minutes,
in which its outputs stand and are followed. It comes back on the same disk, and its last reading is 5 minutes old.
With `--control` it stays up.
"""

import time

from harness import CONTROL, main, say
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("x", 2, 0.3, 0.3)], {1: 3.0})
    x.pass_gate(0)
    x.go_to(0, 9)
    x.read()
    x.pass_gate(1)
    x.go_to(0, 11)
    say(
        f"period 1 is told {x.orders(1)['x'].real:.3f} MW, with an overdraft of {x.plant.overdraft(1):.3f} MWh"
    )
    time.sleep(3)
    if not CONTROL:
        x.stop("area")
    x.go_to(0, 14)
    if not CONTROL:
        x.start("area")
    time.sleep(4)
    loadings = []
    for minute in range(15):
        x.go_to(1, minute + 0.5)
        time.sleep(11 if x.loading() > 1.001 else 0.3)  # It searches again every 10 s.
        loadings.append(x.loading())
        if loadings[-1] > 1.001:
            say(
                f"minute {minute}: {loadings[-1]:.0%}, {x.plant.energy['x']:.3f} MWh held; {x.status('area')['alarm']}"
            )
    return (
        max(loadings) < 1.001,
        f"the line was at up to {max(loadings):.0%}, and overloaded in {sum(it > 1.001 for it in loadings)} of 15 minutes",
    )


main(check)
