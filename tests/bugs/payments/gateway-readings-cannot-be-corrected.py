"""A wrong reading is mended by a file of spot values, or of each period's mean (docs/statements.md).

The gateway's meter is in kW for 8 s of a passed period. The operator then sends the right mean of each
period. With `--stuck` the meter is stuck at the plan for 400 s, which is not wild, so nothing names the
samples' dates. `--control` has no wrong sample.
"""

import sys
import time

from harness import CONTROL, TOP, iso, main, rows, say, unix
from harness.room import METER_P, METER_Q, Gateway, Room

STUCK = "--stuck" in sys.argv


def check():
    room = Room()
    source = room.source()
    points, settings = {10: ("breaker", "bus:2-3", False)}, "meter_every_s = 2"
    gateway = Gateway(room, "gateway", "t", "t", source, points, settings)
    room.start("t")
    room.run_first_period(gateway)
    wrong = 1.9 if CONTROL else 2.5 if STUCK else 1900.0
    source.set(METER_P, wrong)
    time.sleep(8)
    for second in [200, 400] * STUCK:
        room.jump_to(room.first + second)
        time.sleep(3)
        source.set(METER_P, wrong)
        source.set(METER_Q, 0.0)
        time.sleep(3)
    source.set(METER_P, 1.9)
    time.sleep(6)
    room.stop("gateway")
    room.jump_to(room.first + 905)
    time.sleep(3)
    lines = (f"{iso(room.first + n)},1.9,0\n" for n in (0, 900, 905))
    room.deliver("t", "meter.csv", "time,p_mw,q_mvar\n" + "".join(lines))
    room.expect("the rows", lambda: unix(room.view("t").status.metered_at) > room.first + 900)
    time.sleep(3)
    for event in room.admin.timeline("t", 2):
        if "meter reading of" in event.detail:
            say("timeline:", event.detail)
    room.flexgate("statement", "--from", iso(room.first), "--until", iso(room.first + 1), "--out=s")
    (line,) = rows(TOP / "s/statement.csv")
    return abs(float(line["metered_mw"] or 0) - 1.9) < 1e-3, (
        f"after the mean of 1.9 MW was taken, the period is {line['result']}, with metered_mw "
        f"{line['metered_mw']!r} and payment {line['payment']!r}"
    )


main(check)
