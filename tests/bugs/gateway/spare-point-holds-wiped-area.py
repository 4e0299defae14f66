"""Losing `state` costs one result, and the use of the stores until they are read again.

The area comes back with no `state`, while its gateway runs on. No breaker has ever moved.
One breaker's point has been invalid from the start, so the files speak for it. With `--control` it is valid.
"""

import signal
import time

from harness.iec104 import INVALID
from harness.room import BREAKER, Gateway, Room
from harness.script import CONTROL, main
from harness.waiting import until


def check():
    room = Room()
    source = room.source()
    room.start("t")
    source.values[11] = (True, 0 if CONTROL else INVALID)
    gateway = Gateway(
        room, "gateway", "t", "t", source, BREAKER | {11: ("breaker", "bus:2-4", True)}
    )
    room.wait_for_summaries()
    room.stop("t", how=signal.SIGTERM)
    room.wipe("t")
    room.start("t")
    room.expect("the return", lambda: (gateway.shown("incarnation") or 0) > 1)
    back = time.monotonic()
    time.sleep(3)
    has = until(lambda: room.has_summary("t"), 65)
    took = time.monotonic() - back
    return bool(has), f"summary: {bool(has)} after {took:.0f} s; {room.status('t')['uncertified']}"


main(check)
