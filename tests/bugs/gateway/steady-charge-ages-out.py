"""An answer counts from when it comes, however old its tag (docs/gateway.md, Inputs).

No fault. The source answers with time-tagged types, as c104 does, whose tag is that of the last change. The battery
rests, so its charge is steady. The area's `max_age.charge_s` is under the gateway's `max_age_s`.
In `--control` the answers have no tags.
"""

import time

from harness import CONTROL, TOP, main, until
from harness.iec104 import Source
from harness.room import CHARGE, Gateway, Room


class Tagging(Source):
    changed_at = None

    def report(self, wire, address, cause, at=None):
        super().report(wire, address, cause, at or address == CHARGE and self.changed_at)


def check():
    room = Room()
    source = Tagging(room.now)
    source.changed_at = None if CONTROL else room.now()
    config = TOP / "t/config.toml"
    config.write_text("max_age.charge_s = 15\n" + config.read_text())
    room.start("t")
    settings = "charge_every_s = 3\ninterrogate_every_s = 1"
    gateway = Gateway(room, "gateway", "t", "t", source, {}, settings)
    room.wait_for_summaries()
    cause = until(lambda: not room.has_summary("t") and room.status("t")["uncertified"], 30)
    time.sleep(1)
    return not cause, f"with a good answer every second: {cause}; {gateway.flags()}"


main(check)
