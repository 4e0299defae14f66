"""A standby's stale inputs give way to the active copy's, as under 0.4.0.

The standby is set up from a folder with a month-old `outages.csv`. The active copy has no such file, and nothing is out.
After a takeover the successor must go on using the stores. With --control the standby's folder has no list.
"""

import os
import time

from harness import CONTROL, main, say, until
from harness.pair import Pair
from harness.plant import battery


class Stale(Pair):
    def enrolled(self):
        if not CONTROL:
            self.deliver("b", "outages.csv", "id\nx\ny\n")
            os.utime(self.folder("b") / "input/outages.csv", (time.time() - 30 * 86400,) * 2)

    def wait_in_step(self, who):
        self.expect("a shipment", lambda: self.held(who, "charge.csv"))


def check():
    x = Stale([battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)], load={0: 3.0, 1: 3.0})
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    x.expect("safe outputs", lambda: x.loading() < 1.001)
    time.sleep(12)
    say("/health:", x.health("a"), x.health("b"))
    x.fail("a")
    x.wait_followed("b")
    x.read()
    time.sleep(6)
    holds = until(lambda: not x.held("b", "outages.csv") and x.loading() < 1.001, 10)
    return bool(holds), (
        f"the successor has the list {x.held('b', 'outages.csv')!r} and tells {x.plant.told(0)}."
        f" The line is at {x.loading():.0%}. Its alarms: {x.complaints('b')}"
    )


main(check)
