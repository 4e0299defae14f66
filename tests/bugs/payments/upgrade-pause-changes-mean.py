"""Every reading counts, and "an upgrade alone changes no mean" (journal/meter-readings.md).

The feed sends one row a minute. 0.4.0 gets those of minutes 1 to 4, in the first three of which the battery idles.
The upgrade takes until minute 8, and the feed then goes on. --control runs the new program throughout,
and --old runs 0.4.0 throughout.
"""

import signal
import sys
import time

from harness import CONTROL, FLEXGATE, main, processes
from harness.books import Paid, due
from harness.last_release import last_release


def check():
    processes.FLEXGATE = FLEXGATE if CONTROL else last_release()
    x = Paid()
    x.pass_gate(0)

    def feed(minutes):
        for minute in minutes:
            x.go_to(0, minute)
            x.send_rows([(x.at(0, minute), 1.0 if minute <= 3 else 0.2, 0)])

    feed(range(1, 5))
    processes.FLEXGATE = last_release() if "--old" in sys.argv else FLEXGATE
    for group in x.members, ["scheduler"], ["area"]:
        x.stop(*group, how=signal.SIGTERM)
        x.start(*group)
        x.leader()
    time.sleep(3)
    feed([8, 9])
    x.gate(1)
    feed(range(11, 18))
    line, mean = x.statement()[0], (3 * 1.0 + 12 * 0.2) / 15
    return abs(float(line["metered_mw"]) - mean) < 1e-4, (
        f"period 0 has {line['metered_mw']} MW and is paid {line['payment']}."
        f" Its rows, which all reached the registry, give {mean:.4f} MW and {due(line, mean)}"
    )


main(check)
