"""An interrogation that spans a period's start sends the new `cycle` while most outputs are still the old period's.

The area has 600 more small plants, whose sun changes with the period. The master takes 30 ms over each frame,
as on a line of 64 kbit/s. `--control` sends no interrogation.
"""

import time

from harness.formats import PERIOD_S
from harness.room import DEVICES, Gateway, Room
from harness.script import CONTROL, Stuck, main

PLANTS = [f"roof{n}" for n in range(600)]


def check():
    room = Room(devices=DEVICES + "".join(f"{it},2,solar,0.001,0,,,sun,\n" for it in PLANTS))
    gateway = Gateway(room, "gateway", "t", "t", room.source(), {}, "interrogate_every_s = 1")
    room.start("t")
    room.run_first_period(gateway)
    room.wait_for_summaries()
    room.gate()
    room.jump_to(room.first + PERIOD_S - 15)
    room.expect("the next period's outputs", lambda: gateway.shown("next_cycle") == 2)
    outputs = lambda: [gateway.shown("p", it) for it in PLANTS]
    master, at_cycle = gateway.master, []

    def hear(address, value, *_):
        if address == gateway.addresses["cycle", ""] and value == 2 and not at_cycle:
            at_cycle.extend(outputs())

    master.hear, master.pause_s = hear, 0.03
    time.sleep(room.first + PERIOD_S - 0.7 - room.now())
    old = outputs()
    if not CONTROL:
        master.interrogate(1)
    time.sleep(8)
    new = outputs()
    if not at_cycle or None in old + new or any(a == b for a, b in zip(old, new)):
        raise Stuck("the two periods did not both have valid outputs, and different ones")
    stale = sum(a == b for a, b in zip(at_cycle, old))
    return (
        not stale,
        f"when cycle 2 came, {stale} of {len(PLANTS)} valid outputs were still cycle 1's",
    )


main(check)
