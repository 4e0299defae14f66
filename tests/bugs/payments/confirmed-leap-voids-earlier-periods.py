"""docs/statements.md: `admin confirm-leap` takes the record of "every period that was scheduled during the leap".

Periods 0 to 2 are scheduled while the clocks are right. A minute into period 2 the clocks are an hour fast for a few seconds.
They are put right, and an administrator confirms the leap. Period 2 then shows as skipped, and is paid nothing.
With --overshoot the clocks are first set back an hour too far, for a few seconds. Periods 0 and 1, long delivered, are then lost too.
With --control nobody confirms the leap.
"""

import sys
import time

from harness import CONTROL, Stuck, main
from harness.books import show
from harness.leaps import Leapt

TOO_FAR_S = 3600 * ("--overshoot" in sys.argv)


def check():
    x = Leapt()
    x.pass_gate(0)
    for period in 0, 1, 2:
        if period:
            x.play(period)
        x.go_to(period, 1)
        x.read()
    x.expect("period 1's pay", lambda: float(x.statement()[1]["payment"] or 0))
    x.stop("scheduler")  # A running one would wait 36 s before it skips.
    x.jump(3600)
    x.start("scheduler")
    x.expect("the skip", lambda: x.open_period() == 7)
    last = x.cycle().number
    x.jump(-3600 - TOO_FAR_S)
    if TOO_FAR_S:
        # Any event would do, to leave a stamp on the timeline.
        incarnation = x.view("t").status.incarnation
        x.stop("area")
        x.start("area")
        x.expect("the area", lambda: x.view("t").status.incarnation > incarnation)
        x.jump(TOO_FAR_S)
    x.expect("the exchange to go back", lambda: x.read() or x.cycle().number > last)
    if any(x.statement()[it]["result"] != "passed" for it in range(3)):
        raise Stuck("a period had no record before the confirmation")
    if not CONTROL:
        x.flexgate("admin", "confirm-leap", last, "--note", "a bad time server")
    time.sleep(1)
    show(lines := x.statement())
    lost = [it for it in ((0, 1) if TOO_FAR_S else (0, 1, 2)) if lines[it]["result"] != "passed"]
    return (
        not lost,
        f"of the periods that were scheduled before the leap, {lost} now show as skipped",
    )


main(check)
