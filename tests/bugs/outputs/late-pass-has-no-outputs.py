"""A period that has passed gets its outputs, and plans that break a limit raise an alarm.

An area is killed between saving its pass for period 0 and reporting it. It is back at minute 11 of that period, after the next gate.
With `--control` it is back at minute 8. That promise is an alarm, so an alarm satisfies this script.
"""

import time

from harness import CONTROL, Stuck, main, records, until
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("x", 2, 4, 3)], {0: 3.0})
    x.go_to(0, -5.2)
    time.sleep(1)
    x.links.set([("area", n) for n in x.members], delay=0.4)
    cycle = x.close()
    is_saved = until(
        lambda: any(it.suffix == "" for it in x.state("area").glob(f"results/{cycle}-*")), 10, 0.002
    )
    time.sleep(0.1)
    x.stop("area")
    x.links.heal(reset=True)
    if not is_saved or x.results("t"):
        raise Stuck("the kill missed its moment")
    if not CONTROL:
        x.gate(1)
    x.go_to(0, 8 if CONTROL else 11)
    x.read()
    x.start("area")
    time.sleep(4)
    x.read()
    time.sleep(12)
    alarm = x.status("area")["alarm"]
    return x.loading() < 1.001 or bool(alarm), (
        f"it reports {records.Verdict.Name(x.results('t')[cycle].verdict)}, and the period's outputs are {x.orders(0)};"
        f" the line is at {x.loading():.0%}; alarm {alarm}, /health {x.health('area')[0]}"
    )


main(check)
