"""An area that has lost its points' states doesn't take an open breaker for closed.

The breaker opens, its point turns invalid, and the machine comes back with no state.
In `--control` the point stays valid.
"""

import time

from harness.iec104 import INVALID
from harness.room import with_breaker
from harness.script import CONTROL, main


def check():
    room, source, gateway = with_breaker()
    source.set(10, False)
    room.expect("outputs without the hydro plant", lambda: (gateway.given() or 0).real > 0.5)
    room.wait_for_summaries()
    source.set(10, False, 0 if CONTROL else INVALID)
    room.stop("t", "gateway")
    room.wipe("t")
    room.start("t", "gateway")
    room.expect("the return", lambda: (gateway.shown("incarnation") or 0) > 1)
    time.sleep(10)
    if room.has_summary("t") and room.switched("t").get("bus:2-3") != "0":
        return False, f"it has a summary that counts on the hydro plant ({gateway.flags()})"
    source.set(10, False)
    room.wait_for_summaries()
    return True, "the area waited for the breaker's state"


main(check)
