"""docs/inputs.md: "a file that has lost its line ends, as by `curl -d`, or has other marks in their place, is refused."

The battery `farm` is out of service, and `outages.csv` says so. `echo $rows`, with no quotes, has put a space for its line end.
Its second column is `type`. --number: it is called `7`, its reason is blank, and nothing stands for the first line end.
--control: it is called `near`. A refused file is sent again with a line end.
"""

import sys

from harness import CONTROL, main, say
from harness.one_area import Site
from harness.plant import battery
from harness.yardstick import first_period

NUMBER = "--number" in sys.argv
ID = "near" if CONTROL else "7" if NUMBER else "farm"
ROW = ID + ("," if NUMBER else ",fault")
LAST = "reason" if NUMBER else "type"


def check():
    x = Site([battery(ID, 1.2, 4, 3), battery("far", 1.2, 4, 3)], {0: 3.0})
    for end in "" if NUMBER else " ", "\n":
        code, said = x.ack("area", x.deliver("area", "outages.csv", f"id,{LAST}{end}{ROW}\n"))
        say(repr(end), "->", code, said)
        if code == 200:
            break
    with x.plant.lock:
        x.plant.energy[ID] = 0  # It gives nothing, though its gauge still reads 3 MWh.
    x.read_charge = lambda: None
    return first_period(x)


main(check)
