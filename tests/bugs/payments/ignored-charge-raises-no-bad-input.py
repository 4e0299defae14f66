"""A charge point reads in kWh. The area ignores it, but `bad_input` stays off, and the gateway healthy.

In `--control` the point is flagged invalid instead.
"""

from harness import CONTROL, main, until
from harness.iec104 import INVALID
from harness.room import CHARGE, Gateway, Room


def check():
    room = Room()
    source = room.source()
    gateway = Gateway(room, "gateway", "t", "t", source, {}, "charge_every_s = 3")
    room.start("t")
    room.run_first_period(gateway)
    source.set(CHARGE, 20_000.0, INVALID if CONTROL else 0)
    is_flagged = until(lambda: gateway.shown("bad_input"), 15)
    warning = room.status("t")["warnings"].get("charge.csv")
    return bool(is_flagged), f"{gateway.flags()}, health {room.health('gateway')}. {warning}"


main(check)
