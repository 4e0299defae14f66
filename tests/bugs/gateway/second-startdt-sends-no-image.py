"""After STOPDT and a second STARTDT, as in a redundant master's switchover, a connection doesn't get every point.

`--control` makes a new connection instead.
"""

import time

from harness.iec104 import START, STOP, STOPPED
from harness.room import Gateway, Room
from harness.script import CONTROL, main


def check():
    room = Room()
    gateway = Gateway(room, "gateway", "t", "t", room.source(), {})
    room.start("t")
    room.run_first_period(gateway)
    master, count = gateway.master, len(gateway.master.image)
    master.wire.signal(STOP)
    room.expect("STOPDT's confirmation", lambda: STOPPED in master.signals)
    master.image = {}
    time.sleep(1)
    master.wire.close() if CONTROL else master.wire.signal(START)
    time.sleep(5)
    return len(master.image) == count, f"{len(master.image)} of {count} points came after STARTDT"


main(check)
