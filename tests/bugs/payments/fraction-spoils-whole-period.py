"""docs/statements.md: "A file with rows at both ends of a period also sends that period whole".

A gateway's samples of period 0 are wrong. One file has right rows at both its ends, and one between whose date has
milliseconds. It must replace the samples. With --control that date is a whole second.
"""

import time

from harness import CONTROL, main, until
from harness.books import Paid


def check():
    x = Paid()
    x.pass_gate(0)
    x.go_to(0, 8)
    x.read_charge()
    x.pass_gate(1)
    x.go_to(1, 2)
    x.send_rows([(x.at(0, it) - 0.25, 1.9, 0) for it in range(1, 18)])
    time.sleep(3)
    dates = x.at(0), x.at(0, 7.5) + (0 if CONTROL else 0.5), x.at(1), x.now()
    x.send_rows([(it, 0.2, 0) for it in dates])
    holds = until(lambda: abs(float(x.statement()[0]["metered_mw"] or 0) - 0.2) < 0.01, 15, 1)
    line = x.statement()[0]
    return (
        bool(holds),
        f"the file says 0.2 MW. The statement has {line['metered_mw']} MW, and pays {line['payment']}",
    )


main(check)
