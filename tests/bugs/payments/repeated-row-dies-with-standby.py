"""A copy saves every meter row before it answers 200, and of two with one date the higher revision stands.

The active copy gets the right mean, and then the standby alone gets a wrong one, which stands. The right
row is sent to the active copy again, and 5 s later an ordinary reading. After 5 s more the standby fails.
With --restart the site loses power a second after that row, and only the active copy comes back.
With --control the row's figure is 1 W higher.
"""

import sys
import time

from harness import CONTROL, main, until
from harness.twins import Twins


def check():
    site = Twins()
    right, due = site.overrule_right_row()
    line = lambda: site.statement()[0]
    site.give(["area"], (site.at(1), right + 1e-6 * CONTROL), (int(site.now()), right))
    if "--restart" in sys.argv:
        time.sleep(1)
        site.stop("area", "twin")
        site.start("area")
        site.give(["area"], (int(site.now()) + 1, right))
    else:
        time.sleep(5)
        site.give(["area", "twin"], (int(site.now()), right))
        time.sleep(5)
        site.stop("twin")
    holds = until(lambda: float(line()["payment"]) == due, 35, 1)
    return bool(holds), (
        f"the last row, {right:.3f} MW, got 200 from the copy that still runs, and earns {due}."
        f" The statement has {line()['metered_mw']} MW, paid {line()['payment']}"
    )


main(check)
