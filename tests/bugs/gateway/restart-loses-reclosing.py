"""A branch has two breakers, and one's point is invalid. After a restart of the gateway, the other's trip reaches the area, and its reclosing never does.

Here the shed draws 0.9 MW, and the hydro plant is on. `--control` doesn't restart the gateway.
"""

import time

from harness.iec104 import INVALID
from harness.room import DEVICES, Gateway, Room
from harness.script import CONTROL, main, say


def check():
    room = Room(devices=DEVICES.replace("shed,4,load,0.001", "shed,4,load,0.9"))
    source, points = room.source(), {it: ("breaker", "bus:2-4", True) for it in (10, 11)}
    gateway = Gateway(room, "gateway", "t", "t", source, points)
    room.start("t")
    room.run_first_period(gateway)
    source.set(11, True, INVALID)
    time.sleep(1)
    if not CONTROL:
        room.stop("gateway")
        room.start("gateway")
    time.sleep(3)
    source.set(10, False)
    room.expect("the trip", lambda: room.switched("t") == {"bus:2-4": "0"})
    source.set(10, True)
    time.sleep(15)
    seconds, worst, flags = gateway.watch(15, has_hydro=1 - 0.9)
    say("switching.csv:", room.switched("t"))
    if seconds > 1:
        return (
            False,
            f"30 s after the reclosing, valid outputs loaded the line to {worst:.0%} ({flags})",
        )
    return True, "no outputs rested on the branch being open"


main(check)
