"""A schedule fails for a forecast error in period 40. Period 0 needs the battery, so it is due `unscheduled` outputs.

The area is killed after the registry has the result, before the answer reaches it. The forecast is put right, and it
starts again. The outputs must be there. With `--control` the kill comes 3 s later.
"""

import signal
import time

from harness import CONTROL, Stuck, main, yard
from harness.plant import battery


def check():
    x = yard.site([battery("a", 2, 4, 3)], load={0: 2.8})
    x.delayed("area", 0.3)
    x.send("area", signal.SIGSTOP)
    cycle = x.gate(0)
    x.load[40] = 5.0
    x.forecast()
    x.send("area", signal.SIGCONT)
    x.expect("the result", lambda: x.results("t").get(cycle))
    time.sleep(3 * CONTROL)
    x.stop("area")
    if (verdict := x.verdict(cycle)) != "failed":
        raise Stuck(f"the result is {verdict}")
    x.links.heal()
    x.load[40] = 1.0
    x.forecast()
    x.start("area")
    time.sleep(3)
    x.go_to(0, 1)
    x.read()
    time.sleep(5)
    return (
        x.loading() < 1.001,
        f"the outputs are {x.orders(0)}, and the line is at {x.loading():.0%}; {yard.signs(x)}",
    )


main(check)
