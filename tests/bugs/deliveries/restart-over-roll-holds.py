"""No fault: one copy is stopped by SIGTERM for 2 s, and the routine forecast comes meanwhile.

As the manual allows, it starts with the open cycle, and no figure has changed. The running period's outputs must stand.
With `--control` it comes just before the stop.
"""

import signal
import time

from harness import CONTROL, iso, main, say
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)], load={0: 3.0, 1: 3.0})

    def roll():
        lines = (f"{iso(x.at(n))},{x.load.get(n, 1.0)},0,0.5\n" for n in range(1, 131))
        x.deliver("area", "profiles.csv", "time,factory,sun,half\n" + "".join(lines))

    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    if CONTROL:
        roll()
    time.sleep(3)
    say("before:", x.orders(0), f"{x.loading():.0%}")
    x.stop("area", how=signal.SIGTERM)
    time.sleep(1)
    if not CONTROL:
        roll()
    time.sleep(1)
    x.start("area")
    time.sleep(5)
    x.read()
    time.sleep(10)
    return x.loading() < 1.001, (
        f"15 s after the start the outputs are {x.orders(0)}, the line is at {x.loading():.0%}, "
        f"and the alarm is {x.status('area')['alarm']!r}"
    )


main(check)
