"""docs/statements.md: a period with a figure in kW "is missed and unpaid until it is corrected".

A file of means has period 0's in kW. The meter's log of each minute is then sent over that time, dated at half past
the minute. That mends the period, unless the first file also had period 1's mean. With --control that came by itself.
"""

import time

from harness import CONTROL, main, until
from harness.books import Paid, show


def check():
    x = Paid()
    for period in range(3):
        x.read_charge()
        x.pass_gate(period)
        x.go_to(period)
        if period == 0:
            x.send_rows([(x.at(0), 1.0, 0)])
    x.go_to(2, 2)
    means = [(x.at(1), 200, 0), (x.at(2), 0.2, 0)]
    for file in [means[:1], means[1:]] if CONTROL else [means]:
        x.send_rows([*file, (x.now(), 0.2, 0)])
        time.sleep(3)
    x.send_rows([*((x.at(0, it + 0.5), 0.2, 0) for it in range(30)), (x.now(), 0.2, 0)])
    holds = until(lambda: x.statement()[0]["metered_mw"], 15, 1)
    show(lines := x.statement())
    return bool(
        holds
    ), f"period 0 has {lines[0]['metered_mw']!r} MW, and is paid {lines[0]['payment']!r}"


main(check)
