"""The area is killed just after the registry has taken its start, before it has heard so. Every clock is right.

The next process must not take that start for a standby's, and idle its battery. `--control` kills it 6 s later.
"""

import time

from harness import CONTROL, main, until
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("a", 2, 2, 1.5)], load={0: 3.0})
    x.read()
    x.pass_gate(0)
    x.go_to(0, 2)
    time.sleep(2)
    before = x.view("t").status.incarnation
    x.stop("area")
    x.delayed("area", 0.15)
    x.start("area")
    x.expect("its start", lambda: x.view("t").status.incarnation > before)
    time.sleep(6 if CONTROL else 0)
    x.stop("area")
    x.links.heal(reset=True)
    x.start("area")
    time.sleep(5)
    is_back = until(lambda: x.loading() < 1.001, 5)
    return bool(
        is_back
    ), f"the line is at {x.loading():.0%}; warnings {x.status('area')['warnings']}"


main(check)
