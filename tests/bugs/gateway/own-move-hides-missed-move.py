"""A copy that was cut off takes the area back with a breaker's old state, since it saw a later move of another.

Machine a is cut off from b and the registry, and its point of the hydro plant's breaker turns invalid.
b takes over, and sees that breaker open. a sees the shed's breaker open. Then b fails, and the cut heals.
In `--control` the shed's breaker doesn't move.
"""

import time

from harness.gateway_pair import Pair
from harness.iec104 import INVALID
from harness.script import CONTROL, main, say


class Sites(Pair):
    def boot(self, machine):
        self.point(f"{machine}/t", self.addresses(through=machine))
        super().boot(machine)

    def tell(self, gateway, address, value, quality=0):
        self.scada.values[address] = value, quality
        for wire in [it for it in self.scada.wires if it.port == gateway.door]:
            self.scada.report(wire, address, 3, self.now())


def check():
    points = {10: ("breaker", "bus:2-3", True), 11: ("breaker", "bus:2-4", True)}
    pair = Sites(points, "interrogate_every_s = 290\nmax_age_s = 900")
    pair.run_first_period(pair.a, pair.b)
    pair.links.cut("a", ["b", 1, 2, 3])
    pair.expect("the takeover", lambda: (pair.b.shown("incarnation") or 0) > 1)
    time.sleep(3)
    pair.tell(pair.a, 10, True, INVALID)
    pair.tell(pair.b, 10, False)
    pair.scada.values[10] = True, INVALID
    pair.expect("outputs without the hydro plant", lambda: (pair.b.given() or 0).real > 0.5)
    pair.wait_for_summaries()
    time.sleep(2)
    if not CONTROL:
        pair.tell(pair.a, 11, False)
    time.sleep(2)
    pair.halt("b")
    pair.stop("gateway-b")
    pair.links.heal(reset=True)
    pair.expect("a to take over", lambda: (pair.a.shown("incarnation") or 0) > 2)
    time.sleep(4)
    seconds, worst, flags = pair.a.watch(15)
    say(pair.status("a/t")["refused"])
    if seconds > 1:
        return False, f"valid outputs loaded the line to {worst:.0%} for {seconds:.0f} s ({flags})"
    pair.scada.set(10, False)
    pair.expect("outputs once the point is valid", lambda: (pair.a.given() or 0).real > 0.5)
    return True, "the successor waited for the breaker's state"


main(check)
