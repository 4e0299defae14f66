"""A move that reaches the area late, from a point that is now invalid, overrules a row that is newer.

While the area is down, a breaker closes and its point turns invalid. The breaker opens again, and the
operator adds a row that says so. In `--control` the area runs throughout.
"""

import time

from harness.iec104 import INVALID
from harness.room import Gateway, Room
from harness.script import CONTROL, main


def check():
    room = Room()
    source = room.source()
    gateway = Gateway(room, "gateway", "t", "t", source, {10: ("breaker", "bus:2-3", False)})
    room.start("t")
    room.run_first_period(gateway)
    if not CONTROL:
        room.stop("t")
    source.set(10, True)
    time.sleep(2)
    source.set(10, True, INVALID)
    time.sleep(12)  # The gateway repeats its points every 10 s.
    room.deliver("t", "switching.csv", "branch,closed\nbus:2-3,0\n")
    if not CONTROL:
        room.start("t")
    time.sleep(5)
    seconds, worst, flags = gateway.watch(25)
    if seconds > 1:
        return False, f"valid outputs loaded the line to {worst:.0%} for {seconds:.0f} s ({flags})"
    if not CONTROL:  # It missed both, so it can't know their order.
        room.deliver("t", "switching.csv", "branch,closed\nbus:2-3,0\n")
    room.expect("outputs without the hydro plant", lambda: (gateway.given() or 0).real > 0.5)
    return True, "the row opened the branch"


main(check)
