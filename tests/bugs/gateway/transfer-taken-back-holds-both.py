"""Two valid points that agree settle their tie.

Both neighbours have a point. `u` closes for a transfer, and opens again, while `t` stays closed. Then `u` closes again,
and this time `t` opens. With `--control`, `t` opens the first time.
"""

import time

from harness import CONTROL, main, until
from harness.room import Gateway
from harness.tied import Tied

ADDRESSES = {"t": 10, "u": 11}


def check():
    x = Tied()
    source = x.source()
    for area, address in ADDRESSES.items():
        point = {address: ("tie", "hydro", area == "t")}
        Gateway(x, f"gateway-{area}", area, area, source, point, "interrogate_every_s = 2")
    x.start("t", "u")
    x.wait_for_summaries()
    tie = lambda: x.view("u").ties["hydro"]
    for opening, feeder in [("u", "t"), ("t", "u")][CONTROL:]:
        time.sleep(2)
        source.set(ADDRESSES["u"], True)
        x.expect("the closing", lambda: tie().feeder == "u" or tie().disputed)
        time.sleep(15)
        source.set(ADDRESSES[opening], False)
        time.sleep(2)
        is_settled = lambda: (tie().feeder, tie().disputed) == (feeder, False)
        if not until(lambda: is_settled() and all(map(x.has_summary, x.areas)), 60):
            return False, f"only {feeder} is closed, and the registry has {tie()}"
    return True, "each transfer ended with the true feeder"


main(check)
