"""A branch that switching.csv held open is closed again, and the list is emptied on both machines. A meter reading follows,
and the active machine fails a second later.

The successor must not have the list back. `--control` leaves out only the meter reading.
`--two-lists` has no such narrow timing: outages.csv is emptied with it, and the machine fails 20 s later.
"""

import importlib
import sys
import time

from harness import CONTROL, main, say
from harness.pair import Pair
from harness.plant import battery

TWO = "--two-lists" in sys.argv


class Switched(Pair):
    NETWORK = importlib.import_module("takeover-loses-tie-switch").Tied.NETWORK.replace(
        "2 3 0.0001 0.0002 0 2 0 0 0 0 0", "2 3 0.0001 0.0002 0 2 0 0 0 0 1"
    )


def check():
    lists = {"switching.csv": "branch,closed\n2,0\n", "outages.csv": "id\n"}
    x = Switched([battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)], {0: 2.5}, files=lists)
    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    time.sleep(2)
    x.show("at first")
    x.plant.load = {0: 2.5 + 0.6}
    for file in lists if TWO else ["switching.csv"]:
        x.deliver("area", file, lists[file].splitlines()[0] + "\n")
    time.sleep(0.3)
    if not CONTROL:
        x.read_meter()
    time.sleep(20 if TWO else 1)
    say(
        "a refuses",
        sorted(x.status("a")["refused"]),
        "and b holds",
        repr(x.held("b", "switching.csv")),
    )
    x.fail("a")
    x.wait_followed("b")
    return x.serves("b", 0)


if __name__ == "__main__":
    main(check)
