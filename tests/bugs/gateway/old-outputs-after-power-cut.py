"""An area replaces rows that a switching has made unsafe, and acknowledges the list. Then its machine loses power.

Its `outputs` is on a file system of its own. Before the area has started again, a reader must not find the old rows,
unless something shows that they have lapsed, which a new key in `schedule.json` counts as.
--control: the kernel has written its cache back.
"""

import json
import time

from harness import CONTROL, TOP, main, say
from harness.formats import charge_text, iso, meter_text, rows_if_any
from harness.mounts import Disk
from harness.peers import OPEN, given_in, overloads
from harness.room import Room, loading

KEYS = {"format", "cycle", "start", "schedule_id", "setpoints", "devices", "outputs", "ends"}


def check():
    room, outputs = Room(), TOP / "shared/outputs"
    given = lambda: given_in(
        rows_if_any(outputs / "running.csv") + rows_if_any(outputs / "now.csv"), room.first
    )
    room.deliver("t", "meter.csv", meter_text(iso(int(room.now())), 1.5, 0))
    room.deliver("t", "charge.csv", charge_text(iso(int(room.now())), {"store": 20}))
    (TOP / "shared").mkdir()
    disk, config = Disk("shared"), TOP / "t/config.toml"
    config.write_text(f'outputs = "{outputs}"\n{config.read_text()}')
    room.start("t")
    room.wait_for_summaries()
    room.gate()
    room.jump_to(room.first + 2)
    room.expect("outputs", lambda: given() is not None)
    time.sleep(2)
    disk.settle()
    say("the answer is", room.ack("t", room.deliver("t", "switching.csv", OPEN)))
    room.expect("safe outputs", lambda: not overloads(given()))
    say("the files now have", given())
    time.sleep(0.5)
    if CONTROL:
        disk.settle()
    room.stop("t")
    disk.cut_power()
    say({it.name: it.stat().st_size for it in outputs.iterdir()})
    text = (outputs / "schedule.json").read_text()
    has_lease = text.startswith("{") and bool(json.loads(text).keys() - KEYS)
    told = given()
    load = 0 if told is None else loading(told, False)
    return has_lease or not overloads(
        told
    ), f"after the cut the files give {told}, which loads the line to {load:.0%}"


main(check)
