"""A tie goes over and back while the registry is down, and the gateway restarts around the second move. The first then stands for good.

Only t's gateway has a point for the tie, since either neighbour may report. `--control` doesn't restart the gateway.
"""

import time

from harness.room import Gateway, Room
from harness.script import CONTROL, main, say
from harness.waiting import until


def check():
    room = Room(("t", "u"))
    source, settings = room.source(), "interrogate_every_s = 5"
    t = Gateway(room, "gateway-t", "t", "t", source, {10: ("tie", "hydro", True)}, settings)
    u = Gateway(room, "gateway-u", "u", "u", room.source(), {}, settings, unused=[("tie", "hydro")])
    room.start("t", "u")
    room.run_first_period(t, u)
    room.stop(1, 2)
    source.set(10, False)
    until(lambda: room.status("t")["uncertified"], 10)
    time.sleep(1)
    if not CONTROL:
        room.stop("gateway-t")
    source.set(10, True)
    if not CONTROL:
        room.start("gateway-t")
    time.sleep(4)
    room.start(1, 2)
    room.leader()
    time.sleep(25)
    seconds, worst, flags = u.watch(10)
    tie = room.view("t").ties["hydro"]
    say(f"t: {t.flags()}. u's worst loading: {worst:.0%} ({flags})")
    return (
        tie.feeder == "t" or tie.disputed,
        f"t's point says that t feeds the tie, and 35 s after the registry's return it has {tie.feeder}, disputed: {tie.disputed}",
    )


main(check)
