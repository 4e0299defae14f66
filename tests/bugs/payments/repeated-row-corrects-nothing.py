"""Of two rows with one date, the one with the higher revision stands, at whichever copy.

The active copy gets the right mean, and then the standby alone gets a wrong one, which stands.
The standby is stopped, and the right row is sent to the active copy again.
With --control its figure is 1 W higher.
"""

from harness import CONTROL, main, until
from harness.twins import Twins


def check():
    site = Twins()
    right, due = site.overrule_right_row()
    line = lambda: site.statement()[0]
    current = site.at(1, 2), right
    site.stop("twin")
    site.give(["area"], (site.at(1), right + 1e-6 * CONTROL), current, (site.at(1, 2) + 3, right))
    holds = until(lambda: float(line()["payment"]) == due, 15, 1)
    return bool(holds), (
        f"the last row, {right:.3f} MW, got 200 and earns {due}."
        f" The statement has {line()['metered_mw']} MW, paid {line()['payment']}"
    )


main(check)
