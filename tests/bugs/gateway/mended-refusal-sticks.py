"""A refusal outlives its cause while the breaker's point is invalid: the outputs stay invalid, and the meter is withheld.

A switching.csv with a typo is refused, the point turns invalid, and the file is mended. In `--control` the point stays valid.
"""

import time

from harness.formats import rows_if_any
from harness.iec104 import INVALID
from harness.room import METER_P, Gateway, Room
from harness.script import CONTROL, main, say
from harness.waiting import until


def check():
    room = Room()
    source = room.source()
    gateway = Gateway(room, "gateway", "t", "t", source, {10: ("breaker", "bus:2-3", False)})
    room.start("t")
    room.run_first_period(gateway)
    room.deliver("t", "switching.csv", "branch,closed\nbus:2-3,0\nbus:2-44,0\n")
    until(lambda: gateway.shown("bad_input"), 15)
    source.set(10, False, 0 if CONTROL else INVALID)
    time.sleep(1)
    room.deliver("t", "switching.csv", "branch,closed\nbus:2-3,0\nbus:2-4,0\n")
    room.expect("the area's outputs", lambda: rows_if_any(room.state("t") / "outputs/now.csv"))
    for n in range(30):
        source.set(METER_P, 0.7 + n / 1e5)
        time.sleep(1)
    fallback = room.view("t").status.fallback.p_mw
    say(
        "the area refuses:",
        room.status("t")["refused"],
        "and the gateway says:",
        room.health("gateway"),
    )
    holds = gateway.given() is not None and abs(fallback - 0.7) < 0.01
    return (
        holds,
        f"30 s after the mending, the battery's output is {gateway.given()}, and the meter's 0.7 MW is {fallback:.3f} in the registry",
    )


main(check)
