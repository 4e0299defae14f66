"""Of two rows with one date, "the one that was delivered last stands, at whichever copy".

The active copy gets the right mean, and then the standby alone gets a wrong one, which stands.
The standby is stopped, and the right row is sent to the active copy again.
With --control its figure is 1 W higher.
"""

import time

from harness import CONTROL, expect, main, until
from harness.twins import Twins


def check():
    site = Twins()
    right = site.asked(site.pass_gate(0))[0]
    site.gate(1)
    site.go_to(1, 2)
    line, current = lambda: site.statement()[0], (site.at(1, 2), right)
    site.give(["area"], (site.at(1), right), current)
    due = site.expect("a payment", lambda: float(line()["payment"] or 0))
    time.sleep(3)
    site.give(["twin"], (site.at(1), 1.1), current)
    expect("the standby's row", lambda: float(line()["metered_mw"]) == 1.1, 45)
    site.stop("twin")
    site.give(["area"], (site.at(1), right + 1e-6 * CONTROL), current, (site.at(1, 2) + 3, right))
    holds = until(lambda: float(line()["payment"]) == due, 15, 1)
    return bool(holds), (
        f"the last row, {right:.3f} MW, got 200 and earns {due}."
        f" The statement has {line()['metered_mw']} MW, paid {line()['payment']}"
    )


main(check)
