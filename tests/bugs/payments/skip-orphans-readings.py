"""Readings that the registry acknowledged during an outage vanish from statements after `admin skip`.

The scheduler is down for an hour, while the area goes on sending each period's mean. The
administrator then closes and skips the stuck cycle, as docs/operations.md says, and starts the
scheduler, which skips on to the present. The operator sends all the rows again.
With --control only the scheduler skips.
"""

import time

from harness import CONTROL, main
from harness.books import Paid, show


def check():
    site = Paid()
    site.pass_gate(0)
    site.stop("scheduler")
    readings = []
    for period in range(5):
        site.go_to(period + 1)
        readings.append((site.at(period + 1), 1 + period / 100, 0))
        site.send_rows(readings[-1:])
    site.go_to(5, 1)
    if not CONTROL:
        site.flexgate("admin", "skip", site.close(), "--note", "the schedulers are down")
    site.start("scheduler")
    site.expect("a cycle of the future", lambda: site.open_period() == 6)
    site.go_to(5, 2)
    site.send_rows([*readings, (site.at(5, 2), 1, 0)])
    time.sleep(1)
    lines = site.statement()
    show(lines)
    lost = [period for period in range(5) if not lines[period]["metered_mw"]]
    return (
        not lost,
        f"the registry acknowledged a mean for each of periods 0 to 4. The statement lacks {lost}",
    )


main(check)
