"""docs/area.md: `charge.csv` is "required if there are batteries". A charger "needs none, until a warning asks for one".

An area has a charger and no battery. Its operator delivers one reading of the charger, as such a warning asks.
The area must keep its summary after `max_age.charge_s`, here 8 s, as it did with no reading at all.
--scrapped: it has one battery, which is read, and then leaves `devices.csv`. --control: nothing is ever read.
"""

import sys
import time

from harness import CONTROL, Stuck, iso, main, until
from harness.formats import charge_text, meter_text
from harness.room import Room

SCRAPPED = "--scrapped" in sys.argv and not CONTROL
DEVICES = """id,bus,kind,p_mw,q_mvar,e_mwh,soc,profile
factory,2,load,1,0,,,flat
cars,2,charger,0.5,,0.3,,sun
"""


def check():
    room = Room(devices=DEVICES + "store,2,battery,1,0.3,4,0.5,\n" * SCRAPPED)
    config = room.folder("t") / "config.toml"
    config.write_text("max_age.charge_s = 8\n" + config.read_text())
    now = lambda: iso(round(room.now()))
    room.deliver("t", "meter.csv", meter_text(now(), 1.2, 0))
    room.start("t")

    def deliver(file, text):
        if (answer := room.ack("t", room.deliver("t", file, text)))[0] != 200:
            raise Stuck(f"{file} got {answer}")

    room.expect("the first start", (room.folder("t") / "input/kept").exists)
    if SCRAPPED:
        deliver("charge.csv", charge_text(now(), {"store": 2}))
        deliver("devices.csv", DEVICES)
    room.wait_for_summaries()
    if not CONTROL and not SCRAPPED:
        deliver("charge.csv", charge_text(now(), {"cars": 0}))
    cause = until(lambda: room.status("t")["uncertified"], 20)
    if not cause:
        return room.has_summary("t"), "the area has kept its summary"
    room.stop("t")
    room.start("t")
    time.sleep(3)
    is_back = until(lambda: room.has_summary("t"), 10)
    return (
        False,
        f"the area has no battery, and no summary: {cause}. After a restart it has {'one' if is_back else 'none'}",
    )


main(check)
