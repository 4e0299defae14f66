"""A spare column that says whether a row counts is refused, "under any name", if its name or its cells are listed.

`devices.csv` has a column `status_id`, in which the battery `old` is `retired`. Both words are on the lists.
With `--control` the column is called `status`. A refused file is filtered by that column and sent again.
With `--unlisted` the column and the cell are those of the German register of plants, which are on no list.
"""

import sys

from harness import CONTROL, main, say
from harness.one_area import Site
from harness.plant import battery
from harness.yardstick import first_period

COLUMN, IN, OUT = "status_id", "operating", "retired"
if "--unlisted" in sys.argv:
    COLUMN, IN, OUT = "EinheitBetriebsstatus", "In Betrieb", "Endgültig stillgelegt"


def check():
    x = Site([battery("new", 1.2, 4, 3), battery("old", 1.2, 4, 3)], {0: 3.0})
    head, *rows = x.plant.devices_text().splitlines()
    marked = [f"{it},{OUT if it.startswith('old') else IN}" for it in rows]
    text = "\n".join([f"{head},{'status' if CONTROL else COLUMN}", *marked, ""])
    code, said = x.put("area", "devices@500.csv", text, 20)
    say(code, said)
    if code == 422:
        kept = [it for it in rows if not it.startswith("old")]
        say(*x.put("area", "devices@501.csv", "\n".join([head, *kept, ""]), 20))
    with x.plant.lock:
        x.plant.energy["old"] = 0  # It gives nothing, though its gauge still reads 3 MWh.
    x.read_charge = lambda: None
    return first_period(x)


main(check)
