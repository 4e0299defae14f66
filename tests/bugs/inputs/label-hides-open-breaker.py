"""A spare column whose cells say that a row doesn't count must not pass in silence.

`devices.csv` has a column `breaker`, which is 1 for the battery `new` and 0 for `old`. 0.6.0 refuses that file.
With `--plant` the column is `plant`, with `operating` and `decommissioned`. With `--control` it is called `status`.
A refused file is filtered by that column and sent again.
"""

import sys

from harness import CONTROL, Stuck, main, say
from harness.one_area import Site
from harness.plant import battery
from harness.yardstick import first_period

COLUMN, IN, OUT = (
    ("plant", "operating", "decommissioned") if "--plant" in sys.argv else ("breaker", 1, 0)
)


def check():
    x = Site([battery("new", 1.2, 4, 3), battery("old", 1.2, 4, 3)], {0: 3.0})
    head, *rows = x.plant.devices_text().splitlines()
    marked = [f"{it},{OUT if it.startswith('old') else IN}" for it in rows]
    text = "\n".join([f"{head},{'status' if CONTROL else COLUMN}", *marked, ""])
    code, said = x.put("area", "devices@500.csv", text, 40)
    say(code, said)
    if code == 422:
        kept = [it for it in rows if not it.startswith("old")]
        code, said = x.put("area", "devices@501.csv", "\n".join([head, *kept, ""]), 40)
    if code != 200:
        raise Stuck(f"it said {code} {said}")
    with x.plant.lock:
        x.plant.energy["old"] = 0  # It gives nothing, though its gauge still reads 3 MWh.
    x.read_charge = lambda: None
    x.wait_for_summary()
    say("warnings:", x.status("area")["warnings"])
    return first_period(x)


main(check)
