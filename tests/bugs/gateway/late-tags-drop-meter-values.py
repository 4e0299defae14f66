"""A source whose time tags are 40 s late has most of its meter's events dropped, with no alarm.

All settings are the defaults, and the meter changes every second. `--control` has tags that are on time.
"""

import time

from harness.room import METER_P, Gateway, Room
from harness.script import CONTROL, main, say

LAG_S = 0 if CONTROL else 40


def check():
    room = Room()
    source = room.source()
    room.start("t")
    gateway = Gateway(room, "gateway", "t", "t", source, {})
    room.expect("the first reading", lambda: gateway.shown("certified"))
    behind, alarms = [], set()
    for n in range(1, 101):
        source.set(METER_P, 1 + n / 1000, at=room.now() - LAG_S)
        time.sleep(1)
        fallback = room.view("t").status.fallback.p_mw
        behind += [n - round((fallback - 1) * 1000)] * (fallback < 1.5)
        alarms.add(gateway.shown("bad_input"))
    say("how many values behind the registry's fallback was, each second:", behind)
    return (
        max(behind) <= 15,
        f"the area's meter was up to {max(behind)} s behind its source, and bad_input was {alarms}",
    )


main(check)
