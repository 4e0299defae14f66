"""docs/gateway.md: `state` keeps "the meter readings that an area has yet to take", also over a restart.

A machine reboots early in a passed period. The gateway comes up, and the area doesn't yet. The gateway reads the
meter, which now shows 2.3 MW. The operator restarts the gateway, and starts the area after the period has ended.
--control: the gateway isn't restarted that second time.
"""

import signal
import time

from harness import CONTROL, TOP, iso, main, rows, unix
from harness.room import METER_P, Gateway, Room


def check():
    room = Room()
    source = room.source()
    points = {10: ("breaker", "bus:2-3", False)}
    settings = "meter_every_s = 1\ninterrogate_every_s = 1"
    gateway = Gateway(room, "gateway", "t", "t", source, points, settings)
    room.start("t")
    room.run_first_period(gateway)
    room.jump_to(room.first + 860)
    room.expect("a reading", lambda: unix(room.view("t").status.metered_at) > room.first + 860)
    room.stop("t", "gateway")
    source.set(METER_P, 2.3)
    down, asked = room.now(), len(source.interrogations)
    room.start("gateway")
    room.expect("the gateway to read the meter", lambda: len(source.interrogations) > asked)
    # It saves what is new every 5 s.
    time.sleep(room.first + 912 - room.now())
    if not CONTROL:
        room.stop("gateway", how=signal.SIGTERM)
        room.start("gateway")
    source.set(METER_P, 1.9)
    time.sleep(3)
    room.start("t")
    now = room.now()
    room.expect("a reading", lambda: unix(room.view("t").status.metered_at) > now + 3)
    room.gate()
    span = "--from", iso(room.first), "--until", iso(room.first + 1)
    room.flexgate("statement", *span, "--out", "statement")
    line = rows(TOP / "statement/statement.csv")[0]
    true = 1.9 + 0.4 * (room.first + 900 - down) / 900
    return abs(float(line["metered_mw"]) - true) < 0.003, (
        f"the gateway read 2.3 MW for the period's last {room.first + 900 - down:.0f} s, so its mean is {true:.4f} MW."
        f" The statement has {line['metered_mw']} MW, and pays {line['payment']}"
    )


main(check)
