"""A variant of `restart-brings-back-old-row --down`, with a pause of 12 s in place of the stop.

Meanwhile one forecast raises the running period's load, and the next starts with the period after.
The area must not go on with the row from before both. With `--control` it is not paused.
"""

import signal
import time

from harness import CONTROL, iso, main
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("x", 2, 4, 3)], {0: 2.5})
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    time.sleep(2)
    if not CONTROL:
        x.send("area", signal.SIGSTOP)
    x.load[0] = 3.5
    for first in 0, 1:
        lines = (f"{iso(x.at(n))},{x.load.get(n, 1.0)},0,0.5\n" for n in range(first, 130))
        x.deliver("area", "profiles.csv", "time,factory,sun,half\n" + "".join(lines))
        time.sleep(6)
    x.send("area", signal.SIGCONT)
    time.sleep(2)
    x.read()
    time.sleep(6)
    return x.loading() < 1.001, (
        f"after the pause it tells {x.table('now.csv')}, and the line is at {x.loading():.0%};"
        f" alarm {x.status('area')['alarm']}, /health {x.health('area')[0]}"
    )


main(check)
