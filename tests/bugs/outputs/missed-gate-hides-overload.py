"""The scheduler is down over a gate, so period 1 begins with no schedule. Its plans overload the line.

The area must give safe outputs or raise an alarm. With `--control` an administrator skips that cycle.
With `--returns` the scheduler comes back two periods later, and skips on by itself.
With `--area-down` it is the area that is down, over two gates, and returns while period 1 runs.
"""

import sys
import time

from harness import CONTROL, main, yard
from harness.plant import battery


def check():
    x = yard.site([battery("a", 2, 4, 3)], load={1: 2.8, 2: 2.8})
    x.pass_gate(0)
    if "--area-down" in sys.argv and not CONTROL:
        x.stop("area")
        x.gate(1), x.gate(2)
        x.load[2] = 1.0
        x.forecast()
        x.start("area")
    else:
        x.stop("scheduler")
    x.go_to(0, 11)
    x.read()
    if CONTROL:
        x.flexgate("admin", "skip", x.close(), "--note", "no scheduler")
    x.go_to(1, 2)
    x.read()
    if "--returns" in sys.argv:
        x.go_to(2, 2)
        x.read()
        x.start("scheduler")
        x.expect("a skip", lambda: x.cycle().number > 2)
    time.sleep(8)
    loading, alarm = x.loading(), x.status("area")["alarm"]
    return loading < 1.001 or bool(alarm), (
        f"period {x.plant.period()} has the outputs {x.orders(x.plant.period())}, and the line is at {loading:.0%}; "
        f"{yard.signs(x)}; the registry has the alarms {dict(x.view('t').status.alarms)}"
    )


main(check)
