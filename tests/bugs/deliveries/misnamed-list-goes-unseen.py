"""A misnamed input in the folder counts as a refused one.

The area has an empty `outages.csv`. A list with a store that is out is delivered as `Outages@N.csv`. It must be refused or used.
With --control it has no `outages.csv`.
"""

from harness import CONTROL, main, until
from harness.books import Paid


def check():
    x = Paid()
    if not CONTROL:
        x.deliver("area", "outages.csv", "id\n")
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    x.expect("outputs", lambda: x.orders(0))
    x.deliver("area", "Outages.csv", "id\nstore\n")
    holds = until(lambda: x.status("area")["refused"], 15) or not x.orders(0)
    status = x.status("area")
    return bool(holds), (
        f"it tells {x.orders(0)}, has refused {status['refused']}, and warns of {status['warnings']}."
        f" /health: {x.health('area')}"
    )


main(check)
