"""An area that is retired in a passed period is paid by all of that period's readings.

It stops at its retirement, in minute 5. It is then given the other rows, and started once more.
With --control it is only stopped.
"""

from harness import CONTROL, iso, main, until
from harness.books import Paid


def check():
    site = Paid()
    site.pass_gate(0)
    site.go_to(0, 5)
    site.send_rows([(site.at(0, 5), 0.8, 0)])
    if not CONTROL:
        site.flexgate("admin", "retire", "t", "--note", "its contract has ended")
    site.stop("area")
    site.go_to(1, 1)
    site.deliver("area", "meter.csv", f"time,p_mw,q_mvar\n{iso(site.at(1))},0.2,0\n")
    site.start("area")
    metered = lambda: site.statement()[0]["metered_mw"]
    holds = until(lambda: metered() == "0.4", 30, 1)
    return bool(holds), f"its readings give 0.4 MW, and the statement has '{metered()}'"


main(check)
