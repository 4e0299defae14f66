"""Time in which no gateway passes the outputs to a master leaves the stores unsure (docs/gateway.md).

A master's connection is cut with no word to either end. It connects again 10 s later, before the gateway's t1 runs out.
With `--control` it stays away.
"""

import time

from harness import CONTROL, free_port, main, until
from harness.iec104 import Master
from harness.room import with_breaker


def check():
    room, _, gateway = with_breaker("link.t1_s = 25\nlink.t3_s = 40")

    def losses():
        return room.log("t").count("no gateway passes the outputs to a master")

    before, wire = losses(), gateway.master.wire
    wire.is_silent, gateway.master.port = True, free_port()
    time.sleep(10)
    if not CONTROL:
        Master(gateway.port)
    is_booked = bool(until(lambda: losses() > before, 35))
    return is_booked, f"the area has booked {'a' if is_booked else 'no'} loss of its master"


main(check)
