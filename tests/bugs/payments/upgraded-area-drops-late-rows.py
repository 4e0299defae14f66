"""docs/statements.md: within 8 days, it is enough to send a gap's rows.

The registry is new. An area of 0.4.0 meters the first 5 minutes of a paid period, and is upgraded an hour later.
It then gets the other 10 rows. With `--control` the area is new throughout. Set FLEXGATE_0_4 to the program of 7cef2689.
"""

import os
import signal
import time

from harness import CONTROL, FLEXGATE, Stuck, main
from harness.books import Paid, due

OLD = os.environ.get("FLEXGATE_0_4", "")


class Mixed(Paid):
    of_area = FLEXGATE if CONTROL else OLD

    def launch(self, who):
        super().launch(who, program=(self.of_area if who == "area" else FLEXGATE,))


def check():
    if not OLD:
        raise Stuck("set FLEXGATE_0_4 to the program of 7cef2689")
    x = Mixed()
    rows = [(x.at(0, it), 0.2 if it <= 5 else 0.8, 0) for it in range(1, 16)]
    x.pass_gate(0)
    x.go_to(0, 5)
    x.send_rows(rows[:5])
    for period in range(1, 5):
        x.read_charge()
        x.pass_gate(period)
        x.go_to(period, 8)
        x.send_rows([(x.now(), 0.2, 0)])
    x.of_area = FLEXGATE
    x.stop("area", how=signal.SIGTERM)
    x.start("area")
    time.sleep(3)
    x.send_rows([*rows[5:], (x.now(), 0.2, 0)])
    time.sleep(3)
    line, mean = x.statement()[0], sum(it[1] for it in rows) / 15
    return abs(float(line["metered_mw"]) - mean) < 1e-4, (
        f"the period has {line['metered_mw']} MW and is paid {line['payment']}. "
        f"Its 15 accepted rows give {mean:.1f} MW and {due(line, mean)}"
    )


main(check)
