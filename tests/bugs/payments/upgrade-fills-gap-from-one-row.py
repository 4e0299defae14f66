"""A period's mean is made from all of its rows (docs/statements.md).

The meter's link is down for six paid periods, and then everything is upgraded from 0.4.0. The rows come afterwards,
one a second, in one file. `--control` runs the new program throughout. Set FLEXGATE_0_4 to the program of 7cef2689.
"""

import os
import signal
import time

from harness import CONTROL, FLEXGATE, Stuck, main, processes
from harness.books import Paid, due, show

OLD = os.environ.get("FLEXGATE_0_4", "")
PERIODS = 6


def check():
    if not OLD:
        raise Stuck("set FLEXGATE_0_4 to the program of 7cef2689")
    processes.FLEXGATE = FLEXGATE if CONTROL else OLD
    x = Paid()
    for period in range(PERIODS):
        x.read_charge()
        x.pass_gate(period)
    x.read_charge()
    x.pass_gate(PERIODS)
    x.go_to(PERIODS, 2)
    x.send_rows([(x.now(), 0.2, 0)])

    processes.FLEXGATE = FLEXGATE
    for group in x.members, ["scheduler"], ["area"]:
        x.stop(*group, how=signal.SIGTERM)
        x.start(*group)
        x.leader()
    time.sleep(3)
    # The battery takes 5 s to reach each period's setpoint.
    drawn = lambda second: 1.0 if 0 < second % 900 <= 5 else 0.2
    late = [(x.at(0) + it, drawn(it), 0) for it in range(1, PERIODS * 900 + 1)]
    x.send_rows([*late, (x.now(), 0.2, 0)])
    time.sleep(8)
    lines, mean = x.statement(), sum(map(drawn, range(900))) / 900
    show(lines)
    for period in range(PERIODS):
        line = lines[period]
        if abs(float(line["metered_mw"] or "inf") - mean) > 1e-4:
            return False, (
                f"period {period} has {line['metered_mw']} MW and is paid {line['payment']}, but its "
                f"900 rows give {mean:.4f} MW and {due(line, mean)}"
            )
    return True, "each period has the mean of its rows"


main(check)
