"""Every row that got 200 counts, through a restart too (docs/statements.md).

A feed sends its last 20 minutes each time: a value a minute, dated to the millisecond, and one on each quarter-hour.
No figure ever changes. The area is restarted while the paid period slides out of the file, and misses some files.
With --control it misses the same files, but is not restarted.
"""

import signal
import time

from harness import CONTROL, main, say, until
from harness.books import Paid


def check():
    site = Paid()
    right = site.asked(site.pass_gate(0))[0]
    site.gate(1)
    dates = [site.at(0, it) + (0.25 if it % 15 else 0) for it in range(45)]
    # It follows its setpoint for the first 10 minutes.
    curve = [(at, right if 0 < n <= 10 else 1.0, 0) for n, at in enumerate(dates)]

    def send(minute):
        site.go_to(0, minute + 0.1)
        time.sleep(3)
        site.send_rows(curve[max(0, minute - 20) : minute + 1])

    def line():
        it = site.statement()[0]
        return it["metered_mw"], it["payment"]

    for minute in 16, 20, 21:
        send(minute)
    before = line()
    say("(MW, payment):", before)
    if not CONTROL:
        last = site.view("t").status.incarnation
        site.stop("area", how=signal.SIGTERM)
        site.start("area")
        site.expect("its start", lambda: site.view("t").status.incarnation > last)
    for minute in 31, 36, 37:
        send(minute)
    until(lambda: line() != before, 5, 1)
    return line() == before, f"(MW, payment) was {before}, and is {line()}"


main(check)
