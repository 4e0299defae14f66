"""The running period can't be carried, and its result says by how much. `flexgate_area_shortfall_mw` must say so too.

With `--control` the load rises only after the period has passed its verification.
"""

import time

from harness import CONTROL, main
from harness.one_area import Site
from harness.plant import battery
from harness.processes import http


def check():
    x = Site([battery("a", 0.5, 2, 1.5)])
    if CONTROL:
        x.pass_gate(0)
    x.load[0] = 3.2
    x.forecast()
    time.sleep(2)
    cycle = 1 if CONTROL else x.gate(0)
    verdict = x.verdict(cycle)
    x.go_to(0, 1)
    x.read()
    time.sleep(4)
    lines = http(x.metrics["area"], "/metrics")[1].splitlines()
    short = next(
        float(it.split()[1]) for it in lines if it.startswith("flexgate_area_shortfall_mw")
    )
    return short > 0, (
        f"{verdict} {x.results('t')[cycle].detail}; the line is at {x.loading():.0%}; the gauge says {short}; /health says {x.health('area')}"
    )


main(check)
