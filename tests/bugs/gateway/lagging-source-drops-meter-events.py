"""A source whose clock lags by two minutes has its meter's events dropped, and `bad_input` stays off.

All settings are the defaults, so `max_age_s` is 300. `--control` has a lag of 40 s.
"""

import time

from harness.room import METER_P, Gateway, Room
from harness.script import CONTROL, main

LAG_S = 40 if CONTROL else 120


def check():
    room = Room()
    source = room.source()
    room.start("t")
    gateway = Gateway(room, "gateway", "t", "t", source, {})
    room.expect("the first reading", lambda: gateway.shown("certified"))
    alarms = set()
    for n in range(35):
        source.set(METER_P, 1 + n / 1000, at=room.now() - LAG_S)
        time.sleep(1)
        alarms.add(gateway.shown("bad_input"))
    fallback = room.view("t").status.fallback.p_mw
    return (
        fallback < 1.1 or 1 in alarms,
        f"after 35 s of events near 1 MW, the registry has {fallback:.3f} MW. bad_input: {alarms}",
    )


main(check)
