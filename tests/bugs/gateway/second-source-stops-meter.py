"""A gateway goes on metering when its source fails over to the second address (docs/gateway.md).

Two SCADA servers tag their answers with each value's last change. Q is steady. Each server took it at its own scan:
the first has 0.100 Mvar, and the second 0.101 from 2 s before. The first dies ten minutes later, and P goes on changing.
With --control the second's scan was 2 s after the first's.
"""

import time

from harness import CONTROL, main, unix, until
from harness.iec104 import Source
from harness.room import CHARGE, METER_P, METER_Q, Gateway, Room


class Servers(Source):
    changed, dead = None, None

    def attend(self, port, wire):
        return wire.close() if port == self.dead else super().attend(port, wire)

    def report(self, wire, address, cause, at=None):
        super().report(wire, address, cause, self.changed if address == METER_Q else at)


def check():
    room = Room()
    source = Servers(room.now)
    room.start("t")
    gateway = Gateway(room, "gateway", "t", "t", source, {}, "interrogate_every_s = 3", doors=2)
    room.run_first_period(gateway)
    source.changed = room.now()
    source.set(METER_Q, 0.100)
    time.sleep(1)
    room.jump_to(room.first + 600)
    age = lambda: room.now() - unix(room.view("t").status.metered_at)
    room.expect("a steady value to count", lambda: age() < 10)
    room.expect("good inputs", lambda: gateway.shown("bad_input") == 0)
    with source.lock:
        source.dead = gateway.door
        source.mend(gateway.door)
        source.values[METER_Q] = 0.101, 0
        source.changed += 2 if CONTROL else -2
    room.expect("the second", lambda: any(it.port != source.dead for it in source.wires))
    for step in range(15):
        source.set(METER_P, 1.9 + step / 1000)
        source.set(CHARGE, 20.0)
        time.sleep(2)
    return bool(until(lambda: age() < 12, 5)), (
        f"the registry's last reading is {age():.0f} s old; {gateway.flags()}"
    )


main(check)
