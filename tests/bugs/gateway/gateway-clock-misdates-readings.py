"""A gateway that starts before its area dates meter samples by its machine's wrong clock.

The machine fails 10 minutes into a passed period, and is down for an hour. It boots with its clock an
hour slow, as one without a battery clock does. The area goes by the registry's time. The exchange is
by now 2.5 MW, and was 1.9 MW throughout the passed period. In `--control` the clock is right.
"""

import time

from harness import CONTROL, TOP, iso, main, rows, unix
from harness.room import METER_P, Gateway, Room


def check():
    room = Room()
    source = room.source()
    points = {10: ("breaker", "bus:2-3", False)}
    settings = "meter_every_s = 2\ninterrogate_every_s = 2"  # The clock jumps.
    gateway = Gateway(room, "gateway", "t", "t", source, points, settings)
    room.start("t")
    room.run_first_period(gateway)

    def line_after(seconds):
        has_come = lambda: unix(room.view("t").status.metered_at) > room.first + seconds
        room.expect("a reading", has_come)
        time.sleep(3)
        span = "--from", iso(room.first), "--until", iso(room.first + 1)
        room.flexgate("statement", *span, "--out", seconds)
        return rows(TOP / f"{seconds}/statement.csv")[0]

    room.jump_to(room.first + 600)
    line_after(600)
    room.stop("t", "gateway")
    room.jump_to(room.now() + 3600)
    source.set(METER_P, 2.5)
    (TOP / "own-offset").write_text(str(room.offset - (0 if CONTROL else 3600)))
    for it in "gateway", "t":
        room.environment[it] = {"FLEXGATE_CLOCK_OFFSET_FILE": str(TOP / "own-offset")}
        room.start(it)
        time.sleep(1)
    line = line_after(4200)
    return abs(float(line["metered_mw"]) - 1.9) < 1e-3, (
        f"every reading of the period was 1.9 MW. The statement has {line['metered_mw']} MW, for a "
        f"plan of {line['plan_mw']} and a setpoint of {line['setpoint_mw']}, and pays {line['payment']}"
    )


main(check)
