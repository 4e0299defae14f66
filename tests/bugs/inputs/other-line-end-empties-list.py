"""docs/inputs.md: "A list is empty only if it has its header alone, with no unknown column. So a file that has lost its line ends is refused."

The battery `near` is out of service, and `outages.csv` says so. PowerShell has written its line end out, as it does in single quotes.
--joined: its lines were joined by `paste -sd'|'`. --control: it has a real line end. A refused file is sent again with one.
"""

import sys

from harness import CONTROL, main, say
from harness.one_area import Site
from harness.plant import battery
from harness.yardstick import first_period

END = "\n" if CONTROL else "|" if "--joined" in sys.argv else "`n"


def check():
    x = Site([battery("near", 1.2, 4, 3), battery("far", 1.2, 4, 3)], {0: 3.0})
    for end in END, "\n":
        code, said = x.ack("area", x.deliver("area", "outages.csv", f"id,note{end}near,fault\n"))
        say(repr(end), "->", code, said)
        if code == 200:
            break
    with x.plant.lock:
        x.plant.energy["near"] = 0  # It gives nothing, though its gauge still reads 3 MWh.
    x.read_charge = lambda: None
    return first_period(x)


main(check)
