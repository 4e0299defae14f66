"""docs/area.md: if new input makes the rows wrong, the area replaces or withdraws them within 3 s.

The area logs into a pipe, whose collector hangs. Then lists take the shed out, and open the hydro plant's branch.
--control: the collector goes on reading.
"""

import time

from harness import CONTROL, TOP, iso, main, say, until
from harness.formats import charge_text, meter_text, rows_if_any
from harness.peers import OPEN, LogPipe, given_in, overloads
from harness.room import Room, loading


def check():
    room, outputs = Room(), TOP / "t/state/outputs"
    given = lambda: given_in(
        rows_if_any(outputs / "running.csv") + rows_if_any(outputs / "now.csv"), room.first
    )
    config = TOP / "t/config.toml"
    config.write_text(room.listeners("t") + config.read_text())
    room.deliver("t", "meter.csv", meter_text(iso(int(room.now())), 1.5, 0))
    room.deliver("t", "charge.csv", charge_text(iso(int(room.now())), {"store": 20}))
    log = LogPipe(TOP / "t/log")
    room.start("t")
    room.wait_for_summaries()
    room.gate()
    room.jump_to(room.first + 2)
    room.expect("outputs", lambda: given() is not None)
    room.wait_for_summaries()
    if not CONTROL:
        log.stall()
    say("the first list gets", room.ack("t", room.deliver("t", "outages.csv", "id\nshed\n"), 3))
    time.sleep(3)
    say("the second gets", room.ack("t", room.deliver("t", "switching.csv", OPEN), 3))
    is_safe = until(lambda: not overloads(given()), 20)
    return bool(is_safe), (
        f"the files give {given()}, which loads the line to {loading(given() or 0j, False):.0%};"
        f" /health is {room.health('t', 2)[0]}; the registry has a summary: {room.has_summary('t')}"
    )


main(check)
