"""A correction that got 200 soon counts, however many came just before it.

Eight files in a row correct one mean, with no new reading. Each is sent once the last is on the statement.
With --control there are two.
"""

import time

from harness import CONTROL, iso, main, until
from harness.books import Paid


def check():
    x = Paid()
    x.pass_gate(0)
    x.gate(1)
    x.go_to(1, 2)
    current, delays = (int(x.now()), 1, 0), []
    for tenths in range(1, 3 if CONTROL else 9):
        mw, began = tenths / 10, time.time()
        x.send_rows([(x.at(1), mw, 0), current])
        request = iso(x.at(0)), iso(x.at(0) + 1)
        counts = until(lambda: next(x.admin.statement(*request)).metered.p_mw == mw, 30, 0.05)
        delays.append(round(time.time() - began, 1))
        if not counts:
            break
    return bool(counts), f"they took {delays} s"


main(check)
