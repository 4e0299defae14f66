"""The standby's machine is off while an outage is delivered. It boots with its clock an hour slow, which is set right 6 s later.

It must take the active copy's newer list, and use that after a takeover. `--control` boots with a right clock.
"""

import time

from harness import CONTROL, main, say
from harness.pair import Pair
from harness.plant import battery
from harness.shims import shift_clock


def check():
    stores = [battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)]
    x = Pair(stores, load={0: 3.0}, files={"outages.csv": "id\n"})
    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    x.show("at first")
    x.fail("b")
    x.plant.out = {"y"}
    say("PUT of the outage to a:", x.put("a", "outages.csv", "id\ny\n", 10))
    time.sleep(8)
    x.show("with y out")

    shift_clock(x, "b", 0 if CONTROL else -3600)
    x.boot("b")
    time.sleep(6)
    shift_clock(x, "b", 0)
    x.wait_in_step("b")
    x.read()
    time.sleep(3)
    say("b is in step, and holds", repr(x.held("b", "outages.csv")))
    x.fail("a")
    x.wait_followed("b")
    return x.serves("b", 0)


main(check)
