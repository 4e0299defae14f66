"""A statement gives each period's true result and its metered mean.

Every clock is an hour ahead, a later period is scheduled, and the exchange goes back. When that period really comes
its cycle is skipped, so the area has no outputs for it. With --control no cycle is published during the leap.
With --read that period is metered during the leap too.
"""

import sys
import time

from harness import CONTROL, main
from harness.books import Paid


def check():
    x = Paid()

    def jump(seconds):
        with x.plant.lock:
            x._set_offset(x.offset + seconds)
            x.plant.reached = x.now()
        time.sleep(3)

    def play(period):
        x.go_to(period, -7)
        x.read()
        x.pass_gate(period)

    x.pass_gate(0)
    x.go_to(0, 1)
    x.stop("scheduler")
    true = x.offset
    jump(3600)
    x.start("scheduler")
    x.expect("the skip", lambda: x.open_period() == 5)
    if not CONTROL:
        play(5)
    if "--read" in sys.argv:
        x.go_to(5, 8)
        x.send_rows([(x.now(), 0.5, 0)])
        x.go_to(6, 3)
        x.send_rows([(x.now(), 0.5, 0)])
        x.expect("the leap's mean", lambda: x.statement().get(5, {}).get("metered_mw"))
        jump(true - x.offset)
    else:
        jump(-3600)
    x.expect("going back", lambda: x.read() or x.open_period() == 2)
    for period in 2, 3, 4:
        play(period)
    x.stop("scheduler")
    x.go_to(5, -5)
    x.flexgate("admin", "skip", skipped := x.close(), "--note", "the scheduler is down")
    x.go_to(5, 8)
    x.send_rows([(x.now(), 1.0, 0)])
    outputs = x.orders(5)
    x.start("scheduler")
    x.read_charge()
    x.pass_gate(6)
    x.go_to(6, 3)
    x.send_rows([(x.now(), 1.0, 0)])
    line = x.statement()[5]
    return (line["result"], line["metered_mw"]) == ("skipped", "1"), (
        f"cycle {skipped} was skipped, the area had the outputs {outputs}, and its meter read 1 MW. The statement"
        f" has cycle {line['cycle']}, {line['result']}, setpoint {line['setpoint_mw']!r}, metered {line['metered_mw']!r}"
    )


main(check)
