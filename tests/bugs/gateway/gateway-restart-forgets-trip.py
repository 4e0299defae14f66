"""W18: if a point is invalid, its last good state counts.

The area is down for a moment. The breaker trips, and the gateway gets that as valid. Then the point turns invalid.
The gateway is restarted, and the area starts again. --control: the gateway runs on.
"""

import signal
import time

from harness import CONTROL, main
from harness.peers import RealSource
from harness.room import BREAKER, Gateway, Room


def check():
    room = Room()
    source = RealSource(room.now)
    room.start("t")
    gateway = Gateway(room, "gateway", "t", "t", source, BREAKER)
    room.run_first_period(gateway)
    room.stop("t")
    source.set(10, False)
    time.sleep(3)
    source.set(10, False, is_good=False)
    time.sleep(2)
    if not CONTROL:
        room.stop("gateway", how=signal.SIGTERM)
        room.start("gateway")
    room.start("t")
    room.expect("the area", lambda: gateway.shown("incarnation") == 2)
    time.sleep(6)
    seconds, worst, flags = gateway.watch(6)
    return not seconds, (
        f"the area has {room.switched('t')}, and valid outputs overload the line for {seconds:.0f} of 6 s"
        f" ({worst:.0%}); {flags}"
    )


main(check)
