"""No fault: the area is stopped by SIGTERM, and the routine forecast is renamed in twice meanwhile, with the same bytes.

As the manual allows, it starts with the open cycle. No figure has changed, so the running period's outputs must stand,
as under 0.4.0. With `--control` it comes once.
"""

import signal
import time

from harness import CONTROL, iso, main, until
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)], load={0: 3.0, 1: 3.0})
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    time.sleep(3)
    x.expect("safe outputs", lambda: x.loading() < 1.001)
    incarnation = x.view("t").status.incarnation
    x.stop("area", how=signal.SIGTERM)
    for _ in range(1 if CONTROL else 2):
        lines = (f"{iso(x.at(n))},{x.load.get(n, 1.0)},0,0.5\n" for n in range(1, 131))
        x.deliver("area", "profiles.csv", "time,factory,sun,half\n" + "".join(lines))
        time.sleep(2)
    x.start("area")
    x.expect("its start", lambda: x.view("t").status.incarnation > incarnation)
    x.read()
    time.sleep(8)
    holds = until(lambda: x.loading() < 1.001, 10)
    return bool(holds), (
        f"after the start the outputs are {x.orders(0)}, the line is at {x.loading():.0%}, "
        f"and the alarm is {x.status('area')['alarm']!r}"
    )


main(check)
