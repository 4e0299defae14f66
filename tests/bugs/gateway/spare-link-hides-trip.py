"""A source is one server with two addresses, of which one link carries data at a time (IEC 60870-5-104, clause 10).

A STARTDT on one link stops the other, which stays open and answers tests. One unimportant point, the shed's breaker, is
flagged invalid. Then the hydro plant's breaker trips, and the server sends that on the link that is started.
Outputs for the closed breaker must go within seconds. With `--control` the shed's point stays valid.

The server passes over requests on a stopped link. With `--closing` it hangs up on them, as lib60870 does, and the second
address is a slow backup path, on which STARTDT takes 1.5 s.
"""

import sys
import time

from harness import CONTROL, Stuck, main, say, until
from harness.iec104 import INVALID, START, STARTED, Source
from harness.room import BREAKER, Gateway, Room

CLOSING = "--closing" in sys.argv
EVERY_S = 20 if CLOSING else 5


class Group(Source):
    slow, starts = None, 0

    def attend(self, port, wire):
        wire.port = port
        self.wires.append(wire)
        for first, message in wire.frames():
            if first == START:
                time.sleep(1.5 * (port == self.slow))
                with self.lock:
                    for other in self.wires:
                        other.is_started = other is wire
                    self.starts += 1
                    wire.signal(STARTED)
            elif message[:1] == bytes([100]):
                with self.lock:
                    if wire.is_started:
                        self.answer(wire, message)
                    elif CLOSING:
                        wire.close()
        self.wires.remove(wire)


def check():
    room = Room()
    source = Group(room.now)
    room.start("t")
    inputs = BREAKER | {11: ("breaker", "bus:2-4", True)}
    gateway = Gateway(
        room, "gateway", "t", "t", source, inputs, f"interrogate_every_s = {EVERY_S}", doors=2
    )
    source.slow = gateway.doors[1] if CLOSING else None
    room.run_first_period(gateway)
    starts = source.starts
    source.set(11, True, 0 if CONTROL else INVALID)
    has_second = until(lambda: source.starts > starts, 2 * EVERY_S + 6)
    time.sleep(1)
    if not any(it.is_started for it in source.wires) or gateway.given() is None:
        raise Stuck(f"no link is started, or there are no outputs: {gateway.flags()}")
    say(f"a second link was started: {bool(has_second)}")
    source.set(10, False)
    seconds, worst, flags = gateway.watch(20)
    return seconds < 7, (
        f"after the trip, valid outputs overload the line for {seconds:.1f} s ({worst:.0%}); {flags}"
    )


main(check)
