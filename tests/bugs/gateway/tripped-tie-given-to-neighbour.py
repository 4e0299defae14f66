"""A tie's breaker trips, and the neighbour is told that it feeds the section, though its own point says that it doesn't.

t feeds a section with a hydro plant. Each operator has a gateway and a source of its own, with a valid `tie` point.
t's breaker opens, and u's stays open. In `--control` u's closes too, so it is a real transfer.
"""

import time

from harness.formats import PERIOD_S
from harness.room import Gateway, Room, loading
from harness.script import CONTROL, main, say


def check():
    room = Room(("t", "u"))
    sources = {it: room.source() for it in room.areas}
    settings = "interrogate_every_s = 5"  # So that u's gateway hears "off" again and again.
    t, u = (
        Gateway(
            room, f"gateway-{it}", it, it, sources[it], {10: ("tie", "hydro", it == "t")}, settings
        )
        for it in room.areas
    )
    room.start("t", "u")
    room.run_first_period(t, u)
    sources["t"].set(10, False)
    if CONTROL:
        sources["u"].set(10, True)
    time.sleep(15)
    seconds, worst, flags = u.watch(15, has_hydro=CONTROL)
    tie = room.view("u").ties["hydro"]
    say(
        f"the registry: feeder {tie.feeder}, disputed {tie.disputed}. u's health: {room.health('gateway-u')}"
    )
    if seconds < 1:
        return True, "u had no outputs that counted on a section that it doesn't feed"
    room.wait_for_summaries()
    room.gate()
    room.expect("a result", lambda: u.shown("result_cycle") == 2)
    room.jump_to(room.first + PERIOD_S + 2)
    time.sleep(7)
    later = u.given() is not None and loading(u.given(), False)
    say(
        f"u's next cycle: result {u.shown('result')} (1 is passed), loading {later:.0%}, {u.flags()}"
    )
    return False, f"30 s after t's trip, u's valid outputs loaded its line to {worst:.0%} ({flags})"


main(check)
