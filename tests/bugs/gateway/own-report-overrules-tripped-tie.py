"""An area's own late report of a tie's closing counts as a newer row, and overrules the trip that came after it.

While the registry is down, the section is moved from t to u, and u's breaker trips again. Its point then
turns invalid. In `--control` it stays valid.
"""

import time

from harness.iec104 import INVALID
from harness.room import Gateway, Room
from harness.script import CONTROL, main, say


def check():
    room = Room(("t", "u"))
    sources = {it: room.source() for it in room.areas}
    t, u = (
        Gateway(room, f"gateway-{it}", it, it, sources[it], {10: ("tie", "hydro", it == "t")})
        for it in room.areas
    )
    room.start("t", "u")
    room.run_first_period(t, u)
    room.stop(1, 2)
    sources["t"].set(10, False)
    for state in (True, 0), (False, 0), (False, 0 if CONTROL else INVALID):
        sources["u"].set(10, *state)
        time.sleep(1)
    time.sleep(11)  # The gateway repeats its points every 10 s.
    room.start(1, 2)
    room.expect("the report", lambda: room.view("u").ties["hydro"].feeder == "u")
    time.sleep(5)
    seconds, worst, flags = u.watch(15)
    say(room.status("u")["refused"])
    if seconds > 1:
        return False, f"u's valid outputs loaded its line to {worst:.0%} ({flags})"
    return True, "u didn't count on the dead section"


main(check)
