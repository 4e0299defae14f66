"""Mending a gateway's wrong samples, as docs/statements.md says, leaves other periods' readings alone.

Periods 0 and 2 have a wrong sample each. Period 1's samples are right, and it is paid in full. The operator mends
period 0, and later period 2, each by rows at its very start and end. --control mends only period 2.
"""

import time

from harness import CONTROL, main
from harness.books import Paid, show


def check():
    x = Paid()
    x.pass_gate(0)
    for period in range(3):
        mw = 0.2 if period == 1 else 1.9
        for minutes in range(1, 9), range(9, 16):
            x.go_to(period, minutes[-1])
            # A gateway's dates have milliseconds.
            x.send_rows([(x.at(period, it) - 0.25, mw, 0) for it in minutes])
            if minutes[0] == 1:
                x.read_charge()
                x.pass_gate(period + 1)
    x.go_to(3, 2)
    x.send_rows([(x.now(), 1.0, 0)])
    before = x.statement()[1]
    for period in [2] if CONTROL else [0, 2]:
        time.sleep(2)
        x.send_rows([(x.at(period), 1.0, 0), (x.at(period + 1), 1.0, 0), (x.now(), 1.0, 0)])
    time.sleep(3)
    show(lines := x.statement())
    return abs(float(lines[1]["metered_mw"]) - float(before["metered_mw"])) < 0.01, (
        f"period 1, which nobody mended, had {before['metered_mw']} MW and was paid {before['payment']}."
        f" It now has {lines[1]['metered_mw']} MW, and is paid {lines[1]['payment']}"
    )


main(check)
