"""A tie goes over and back while one area is cut off. Both gateways agree on its feeder, yet it stays disputed, and neither area has outputs.

Each transfer closes the new breaker a second before it opens the old one. All clocks are right. `--control` cuts nothing.
"""

import time

from harness.room import Gateway, Room
from harness.script import CONTROL, main, say
from harness.waiting import until


def check():
    room = Room(("t", "u"))
    room.point("t", room.addresses(through="t"))
    sources, settings = {it: room.source() for it in room.areas}, "interrogate_every_s = 5"
    t, u = (
        Gateway(
            room, f"gateway-{it}", it, it, sources[it], {10: ("tie", "hydro", it == "t")}, settings
        )
        for it in room.areas
    )
    room.start("t", "u")
    room.run_first_period(t, u)
    if not CONTROL:
        room.links.cut(["t"], room.members)
    for area, is_closed in ("u", True), ("t", False), ("t", True), ("u", False):
        sources[area].set(10, is_closed)
        time.sleep(1)
    room.links.heal(reset=True)
    time.sleep(15)
    tie = lambda: room.view("u").ties["hydro"]
    is_well = lambda: (
        tie().feeder == "t" and not tie().disputed and all(map(room.has_summary, room.areas))
    )
    holds = bool(until(is_well, 45))
    say(f"t: {t.flags()}\nu: {u.flags()}\n{room.status('u')['uncertified']}")
    return (
        holds,
        f"after the link's return the feeder is {tie().feeder}, disputed: {tie().disputed}",
    )


main(check)
