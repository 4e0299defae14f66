"""docs/gateway.md: "If only some points or stations have none, it takes those from another address, on a second link."

A source's first server flags the meter's P invalid, and the second has it. The gateway rightly takes it from there.
The gateway is then restarted, as after any change to its config. It must go on reading the meter.
--control: no restart. --breaker: a breaker's point is invalid at the first server from the gateway's first start, and trips.
"""

import signal
import sys
import time

from harness import CONTROL, Stuck, main, unix, until
from harness.iec104 import INVALID, Source
from harness.room import BREAKER, METER_P, Gateway, Room

EVERY_S, ROUNDS = 1, 25


class TwoServers(Source):
    """The first door flags the points in `lacking` as invalid."""

    first, lacking = None, ()

    def door(self):
        port = super().door()
        self.first = self.first or port
        return port

    def report(self, wire, address, cause, at=None):
        value, quality = self.values[address]
        if wire.port == self.first and address in self.lacking:
            self.values[address] = type(value)(), INVALID
        super().report(wire, address, cause, at)
        self.values[address] = value, quality


def check():
    room, is_breaker = Room(), "--breaker" in sys.argv
    source = TwoServers(room.now)
    source.lacking = [10] * (is_breaker and not CONTROL)
    room.start("t")
    settings = f"interrogate_every_s = {EVERY_S}\nmeter_every_s = 1"
    gateway = Gateway(room, "gateway", "t", "t", source, BREAKER, settings, doors=2)
    room.run_first_period(gateway)
    if is_breaker:
        source.lacking = [10]
        source.set(10, False)
        has_come = until(lambda: room.switched("t") == {"bus:2-3": "0"}, EVERY_S * ROUNDS)
        time.sleep(3)
        seconds, worst, flags = gateway.watch(3)
        return bool(has_come), (
            f"the area has {room.switched('t')}, and valid outputs overload the line for {seconds:.0f} of 3 s"
            f" ({worst:.0%}); {flags}"
        )
    metered = lambda: unix(room.view("t").status.metered_at)

    def is_read():
        since = room.now() + 3
        return until(lambda: metered() > since, EVERY_S * ROUNDS)

    source.lacking = [METER_P]
    source.set(METER_P, 1.9)
    if not is_read():
        raise Stuck("the meter was never taken from the second server")
    if not CONTROL:
        room.stop("gateway", how=signal.SIGTERM)
        room.start("gateway")
    holds, links = is_read(), len(source.wires)
    return bool(holds), (
        f"within {ROUNDS} interrogations the meter was {'' if holds else 'not '}read, on {links} link(s); {gateway.flags()}"
    )


main(check)
