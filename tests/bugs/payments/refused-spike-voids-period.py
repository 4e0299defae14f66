"""A spike that the area refuses goes along with the gateway's next reading, and can't be corrected.

Only a row with its date would replace it. That has nanoseconds, and meter.csv has since been replaced.
The operator sends a right row for every second of the period so far. `--control` has no spike.
"""

import time

from harness import CONTROL, TOP, iso, main, rows, say, unix
from harness.room import METER_P, Gateway, Room


def check():
    room = Room()
    source = room.source()
    points, settings = {10: ("breaker", "bus:2-3", False)}, "meter_every_s = 2"
    gateway = Gateway(room, "gateway", "t", "t", source, points, settings)
    room.start("t")
    room.run_first_period(gateway)
    if not CONTROL:
        source.set(METER_P, 1900.0)
        say(room.expect("a refusal", lambda: gateway.shown("bad_input") and room.health("gateway")))
    source.set(METER_P, 1.9)
    time.sleep(6)
    say("the gateway's last row is of", room.view("t").status.metered_at)
    room.stop("gateway")
    room.jump_to(room.first + 905)
    time.sleep(3)
    lines = (f"{iso(room.first + n)},1.9,0\n" for n in range(-1, 906))
    room.deliver("t", "meter.csv", "time,p_mw,q_mvar\n" + "".join(lines))
    room.expect("the rows", lambda: unix(room.view("t").status.metered_at) > room.first + 900)
    time.sleep(3)
    room.flexgate("statement", "--from", iso(room.first), "--until", iso(room.first + 1), "--out=s")
    (line,) = rows(TOP / "s/statement.csv")
    return bool(line["payment"]), (
        f"after the correction, the period is {line['result']}, with metered_mw "
        f"{line['metered_mw']!r} and payment {line['payment']!r}"
    )


main(check)
