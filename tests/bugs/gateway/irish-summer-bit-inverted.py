"""With time_zone = "Europe/Dublin", time tags have the summer-time bit in January, and lack it in July.

`--control` uses Europe/London, whose clocks show the same time all year. It needs the usual tzdata, with negative DST.
"""

import time
from datetime import UTC, datetime

from harness.room import Gateway, Room
from harness.script import CONTROL, main


def check():
    room, zone, bits = Room(), "Europe/London" if CONTROL else "Europe/Dublin", {}
    gateway = Gateway(room, "gateway", "t", "t", room.source(), {}, f'time_zone = "{zone}"')
    room.stop_all()
    for month in 1, 7:
        room.jump_to(datetime(datetime.now().year, month, 15, 12, tzinfo=UTC).timestamp())
        tags = []
        gateway.master.hear = lambda *it: tags.append(it[-1])
        room.start("gateway")
        room.expect("a time tag", lambda: tags)
        bits[month] = tags[-1][3] & 0x1F, tags[-1][3] >> 7
        room.stop("gateway")
        time.sleep(0.5)
    return bits == {
        1: (12, 0),
        7: (13, 1),
    }, f"noon UTC in {zone}, as hour and summer bit by month: {bits}"


main(check)
