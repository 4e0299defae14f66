"""A charge.csv for a store that has no point wipes the readings of those that have one, until the gateway's next 5-minute round.

`store` has a point, which is valid and keeps changing. `spare` has none, so its reading comes as a file.
`--control` delivers no such file.
"""

import time

from harness.formats import charge_text, iso
from harness.room import CHARGE, DEVICES, Gateway, Room
from harness.script import CONTROL, main, say


def check():
    room = Room(devices=DEVICES + "spare,2,battery,0.1,0,1,0.5,,\n")
    source = room.source()
    points, settings = (
        {10: ("breaker", "bus:2-3", False)},
        "interrogate_every_s = 5",
    )  # The clock jumps.
    gateway = Gateway(
        room, "gateway", "t", "t", source, points, settings, unused=[("charge", "spare")]
    )
    room.deliver("t", "charge.csv", charge_text(iso(int(room.now())), {"spare": 0.5}))
    room.start("t")
    room.run_first_period(gateway)
    room.jump_to(
        room.first + 62
    )  # Just past a round, which comes a minute after each multiple of 5.
    source.set(CHARGE, 19.99)
    time.sleep(5)
    if not CONTROL:
        room.deliver("t", "charge.csv", charge_text(iso(int(room.now())), {"spare": 0.5}))
    for n in range(8):
        time.sleep(5)
        source.set(CHARGE, 19.989 - n / 1500)
    status = room.status("t")
    say(
        "warning:",
        status["warnings"].get("charge.csv"),
        "alarm:",
        status["alarm"],
        "uncertified:",
        status["uncertified"],
    )
    if "battery store stays idle" in str(status["warnings"]) or gateway.shown("mode") != 1:
        return (
            False,
            f"40 s after the file, the battery with a valid point is still unread ({gateway.flags()})",
        )
    return True, "the battery with a point kept its reading"


main(check)
