"""A source has two servers (c104), and two stations. The first server loses one station, and the second has both.

A breaker of that station trips. The gateway must get that from the second address within a few interrogations.
--control: the first server loses both stations.
"""

import time

from harness import CONTROL, main, until
from harness.peers import RealMaster, RealSource, edit_points
from harness.room import BREAKER, USUAL, Gateway, Room

EVERY_S, ROUNDS = 2, 20


def check():
    room = Room()
    source = RealSource(room.now)
    room.start("t")
    gateway = Gateway(
        room, "gateway", "t", "t", source, BREAKER, f"interrogate_every_s = {EVERY_S}", doors=2
    )
    room.stop("gateway")
    source.setdefault(10, (True, 0), station=8)
    edit_points("gateway", lambda it: {"station": 8} if it["signal"] == "breaker" else {})
    room.start("gateway")
    RealMaster(gateway)
    room.run_first_period(gateway)
    first, second = gateway.doors
    source.set(10, True, False, [first], station=8)
    for address, (_, _, value) in USUAL.items() if CONTROL else ():
        source.set(address, value, False, [first])
    time.sleep(1)
    source.set(10, False, True, [second], station=8)
    has_come = until(lambda: room.switched("t") == {"bus:2-3": "0"}, EVERY_S * ROUNDS)
    time.sleep(3)
    seconds, worst, flags = gateway.watch(3)
    return bool(has_come), (
        f"after up to {ROUNDS} interrogations the area has {room.switched('t')}, and valid outputs overload the line"
        f" for {seconds:.0f} of 3 s ({worst:.0%}); {flags}"
    )


main(check)
