"""A gap is filled by sending its rows within six weeks.

The meter's link fails in minute 2 of a paid period. After an upgrade from 0.4.0, all of that period's rows are sent.
--control runs the new program throughout, and --old runs 0.4.0 throughout. Set FLEXGATE_0_4 to the program of 7cef2689.
"""

import os
import signal
import sys
import time

from harness import CONTROL, FLEXGATE, Stuck, main, processes
from harness.books import Paid, due

OLD = os.environ.get("FLEXGATE_0_4", "")


def check():
    if not OLD:
        raise Stuck("set FLEXGATE_0_4 to the program of 7cef2689")
    processes.FLEXGATE = FLEXGATE if CONTROL else OLD
    x = Paid()
    readings = [(x.at(0, it), 1.0 if it <= 2 else 0.2, 0) for it in range(1, 16)]
    x.pass_gate(0)
    x.go_to(0, 2)
    x.send_rows(readings[:2])
    x.gate(1)
    x.go_to(1, 2)
    x.send_rows([(x.at(1, 2), 0.2, 0)])
    processes.FLEXGATE = OLD if "--old" in sys.argv else FLEXGATE
    for group in x.members, ["scheduler"], ["area"]:
        x.stop(*group, how=signal.SIGTERM)
        x.start(*group)
        x.leader()
    time.sleep(3)
    x.send_rows([*readings, (x.now(), 0.2, 0)])
    time.sleep(3)
    line, mean = x.statement()[0], sum(it[1] for it in readings) / 15
    return abs(float(line["metered_mw"]) - mean) < 1e-4, (
        f"period 0 has {line['metered_mw']} MW and is paid {line['payment']}."
        f" Its rows, which got a 200, give {mean:.4f} MW and {due(line, mean)}"
    )


main(check)
