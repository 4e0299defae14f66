"""Promise 9, and a variant of takeover-brings-back-old-row.

Both copies get a forecast that raises the running period's load, and one that lowers it. While the standby is cut off,
the first is delivered again, and the active copy obeys it and tells the registry. That machine fails, and the standby gets
the next forecast, which starts with the next period. With `--control` the repeated one has one more row, so other bytes.
"""

import time

from harness import CONTROL, iso, main
from harness.pair import Pair
from harness.plant import battery


def check():
    x = Pair([battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)], load={0: 2.5})

    def forecast(load, first=0, last=130):
        x.load[0] = load
        lines = (f"{iso(x.at(n))},{x.load.get(n, 1.0)},0,0.5\n" for n in range(first, last))
        x.deliver("area", "profiles.csv", "time,factory,sun,half\n" + "".join(lines))
        time.sleep(3)

    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    forecast(3.5)
    forecast(2.5)
    x.links.cut(["a"], ["b"])
    x.reached = {"a"}
    forecast(3.5, last=130 + CONTROL)
    x.wait_for_summary()
    x.show("with the load raised again")
    x.fail("a")
    x.reached = {"b"}
    forecast(3.5, first=1)
    x.wait_followed("b")
    holds, line = x.judge("b", 0)
    return holds and x.lacks("b", "profiles.csv"), line


main(check)
