"""One of two meter points reads 999,999,999 for a few seconds. No later reading reaches the area.

In the control the spike is 999,999, which the area refuses too.
"""

import time

from harness import CONTROL, main, say, unix, until
from harness.room import METER_P, METER_Q, Gateway, Room

SECOND = 9


def check():
    room = Room()
    source = room.source()
    room.start("t")
    halves = {SECOND: ("meter_p", "second", 0.1), SECOND + 1: ("meter_q", "second", 0.0)}
    gateway = Gateway(room, "gateway", "t", "t", source, halves)
    fallback = lambda: room.view("t").status.fallback.p_mw
    room.expect("the first reading", lambda: abs(fallback() - 2.0) < 1e-3)

    def read(p_mw):
        for address, value in (METER_P, p_mw), (METER_Q, 0.0), (SECOND, 0.1), (SECOND + 1, 0.0):
            source.set(address, value)

    until(lambda: read(999_999.0 if CONTROL else 999_999_999.0), 12, 1)
    if until(lambda: read(1.2) or abs(fallback() - 1.3) < 1e-3, 60, 1):
        return True, "the next good reading became the fallback"
    age_s, held = room.now() - unix(room.view("t").status.metered_at), fallback()
    say(room.log("gateway").splitlines()[-1], gateway.flags())
    room.stop("gateway")
    room.start("gateway")
    time.sleep(5)
    say(f"after a restart of the gateway, the fallback is {fallback():.1f} MW")
    return (
        False,
        f"after a minute of good readings of 1.3 MW, the fallback is {held:.1f} MW, and {age_s:.0f} s old",
    )


main(check)
