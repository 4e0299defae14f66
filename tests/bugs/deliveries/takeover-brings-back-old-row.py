"""The link between the machines fails. Both get a forecast that raises the running period's load, and 8 s later one that
starts with the next period. The active copy follows both, and tells the registry. Then its machine fails.

The successor must not go back to the row from before both forecasts. `--control` leaves the link up.
`--no-cut` has one fault only: the machine fails first, and both forecasts reach the standby before it takes over.
"""

import sys
import time

from harness import CONTROL, iso, main
from harness.pair import Pair
from harness.plant import battery

NO_CUT = "--no-cut" in sys.argv and not CONTROL


def check():
    x = Pair([battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)], load={0: 2.5})

    def forecast(first):
        lines = (f"{iso(x.at(n))},{x.load.get(n, 1.0)},0,0.5\n" for n in range(first, 130))
        x.put_all("profiles.csv", "time,factory,sun,half\n" + "".join(lines))

    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    time.sleep(2)
    x.show("at first")
    if NO_CUT:
        x.fail("a")
    elif not CONTROL:
        x.links.cut(["a"], ["b"])
    x.load[0] = 3.5
    forecast(0)
    time.sleep(3 if NO_CUT else 8)
    forecast(1)
    if not NO_CUT:
        time.sleep(3)
        x.wait_for_summary()
        x.show("after both forecasts")
        x.fail("a")
    x.wait_followed("b")
    return x.serves("b", 0)


main(check)
