"""A line has a breaker at each end. One opens while its point is invalid, and the row that says so is ignored.

The other end's point is valid, and closed. In `--control` the line has only the first point.
"""

import time

from harness.iec104 import INVALID
from harness.room import Gateway, Room
from harness.script import CONTROL, main


def check():
    room = Room()
    source = room.source()
    points = dict.fromkeys([10] if CONTROL else [10, 11], ("breaker", "bus:2-3", True))
    gateway = Gateway(room, "gateway", "t", "t", source, points)
    room.start("t")
    room.run_first_period(gateway)
    source.set(10, True, INVALID)
    time.sleep(12)  # The gateway repeats its points every 10 s.
    room.deliver("t", "switching.csv", "branch,closed\nbus:2-3,0\n")
    time.sleep(5)
    seconds, worst, flags = gateway.watch(25)
    if seconds > 1:
        return False, f"valid outputs loaded the line to {worst:.0%} for {seconds:.0f} s ({flags})"
    room.expect("outputs", lambda: gateway.given() is not None)
    return True, "the row opened the branch"


main(check)
