"""An area and its gateway of 0.6.0 upgrade with their points' states.

The breaker has tripped, and its point is invalid, so only the area's journal has that. After the upgrade the outputs must
fit it. The area is then wiped, and must hold until the point is valid. With `--control` both begin on the new program.
"""

import os
import signal
import time

from harness import CONTROL, Stuck, main, until
from harness.iec104 import INVALID
from harness.room import BREAKER, Gateway, Room


def check():
    if "FLEXGATE_0_6" not in os.environ:
        raise Stuck("set FLEXGATE_0_6 to the program of 0.6.0")
    room = Room()
    source = room.source()
    gateway = Gateway(room, "gateway", "t", "t", source, BREAKER)
    room.wipe("gateway")
    for who in "t", "gateway":
        room.launch(who, () if CONTROL else [os.path.abspath(os.environ["FLEXGATE_0_6"])])
    room.run_first_period(gateway)
    source.set(10, False)
    is_mended = lambda: (gateway.given() or 0).real > 0.5
    room.expect("outputs for the open breaker", is_mended)
    source.set(10, False, INVALID)
    time.sleep(3)

    room.stop("t", "gateway", how=signal.SIGTERM)
    room.start("t", "gateway")
    if not until(lambda: gateway.shown("incarnation") == 2 and is_mended(), 60):
        return False, f"after the upgrade it has {room.switched('t')}; {gateway.flags()}"
    room.wait_for_summaries()
    room.wipe("t")
    room.start("t")
    if not until(lambda: "points" in room.status("t")["refused"], 60):
        return False, f"once wiped, it has {room.switched('t')}; {gateway.flags()}"
    source.set(10, False)
    return bool(until(lambda: room.has_summary("t"), 60)), f"in the end: {gateway.flags()}"


main(check)
