"""A typo in switching.csv puts the area on fallback, and the gateway then withholds the meter, so schedules get an old fallback.

`--control` makes the typo in outages.csv, for which there are no points. That puts the area on fallback just the same.
"""

import time

from harness.room import METER_P, Gateway, Room
from harness.script import CONTROL, main, say


def check():
    room = Room()
    source = room.source()
    gateway = Gateway(room, "gateway", "t", "t", source, {10: ("breaker", "bus:2-3", True)})
    room.start("t")
    room.wait_for_summaries()
    file, text = (
        ("outages.csv", "id\nshedd\n")
        if CONTROL
        else ("switching.csv", "branch,closed\nbus:2-44,0\n")
    )
    room.deliver("t", file, text)
    room.expect("the refusal", lambda: room.status("t")["refused"] and not room.has_summary("t"))
    time.sleep(12)
    for n in range(30):
        source.set(METER_P, 0.7 + n / 1e5)
        time.sleep(1)
    setpoints = room.admin.setpoints("t", room.gate())
    fallback = setpoints.periods[0].p_mw
    say("on a summary:", setpoints.basis.HasField("summary"), gateway.flags())
    return (
        abs(fallback - 0.7) < 0.01,
        f"the meter has shown 0.7 MW for 30 s, and the schedule's fallback is {fallback:.3f} MW",
    )


main(check)
