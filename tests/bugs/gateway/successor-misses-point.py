"""A successor that has missed a breaker's opening uses no older state.

The standby is down while the breaker opens and its point turns invalid. The active machine then fails.
In `--control` the point stays valid.
"""

import time

from harness.iec104 import INVALID
from harness.room import pair_with_breaker
from harness.script import CONTROL, main


def check():
    room, source, first, second = pair_with_breaker()
    room.stop("spare", "gateway-b")
    source.set(10, False)
    room.expect("outputs without the hydro plant", lambda: (first.given() or 0).real > 0.5)
    room.wait_for_summaries()
    time.sleep(3)
    source.set(10, False, 0 if CONTROL else INVALID)
    room.stop("t", "gateway-a")
    room.start("spare", "gateway-b")
    room.expect("the takeover", lambda: (second.shown("incarnation") or 0) > 1)
    seconds, worst, flags = second.watch(15)
    if seconds > 1:
        return False, f"valid outputs loaded the line to {worst:.0%} ({flags})"
    source.set(10, False)
    room.expect("outputs once the point is valid", lambda: (second.given() or 0).real > 0.5)
    return True, "the successor waited for the breaker's state"


main(check)
