"""docs/statements.md: after `admin confirm-leap`, "every period that was scheduled during the leap, and had not ended
when the clocks were put right, then loses that record".

The clocks are 20 minutes fast for four cycles. They are put right 8 minutes after the area's last reading, in period 4,
and the leap is confirmed. Period 4 is still paid by the leap's cycle. With --control the area is read just before.
With --twice they are an hour fast, and leap once more for a few seconds before the confirmation.
"""

import sys
import time

from harness import CONTROL, main, unix
from harness.books import show
from harness.leaps import Leapt

TWICE = "--twice" in sys.argv
LEAP_S = 3600 if TWICE else 1200


def check():
    x = Leapt()

    def stamp():
        is_now = lambda: abs(unix(x.view("t").status.changed_at) - x.now()) < 5
        x.expect("a reading on the timeline", lambda: x.read() or is_now())

    x.pass_gate(0)
    x.go_to(0, 1)
    x.stop("scheduler")
    x.jump(LEAP_S)
    x.start("scheduler")
    x.expect("the skip", lambda: x.open_period() > 1)
    first, leapt = x.open_period(), x.cycle().number
    last = first + (4 if TWICE else 3)
    for period in range(first, last + 1):
        x.play(period)
    x.go_to(last, 1)
    stamp()
    if not TWICE:
        x.wait_for_summary()
        x.expect(
            "a quiet timeline",
            lambda: x.overview().revision == (time.sleep(1.5) or x.overview().revision),
        )
        x.go_to(last, 9)
        if CONTROL:
            stamp()
    cycle = x.cycle().number
    x.jump(-LEAP_S)
    put_right = x.now()
    stamp()
    if TWICE and not CONTROL:
        x.stop("scheduler")  # A running one would wait 36 s before it acts.
        x.jump(LEAP_S)
        stamp()
        x.jump(-LEAP_S)
        x.start("scheduler")
        stamp()
    x.flexgate("admin", "confirm-leap", cycle, "--note", "a bad time server")
    x.expect("the exchange to go back", lambda: x.read() or x.cycle().number > cycle)
    show(lines := x.statement())
    stand = [
        period
        for period, it in lines.items()
        if it["result"] == "passed"
        and leapt <= int(it["cycle"]) < cycle
        and x.at(period + 1) > put_right
    ]
    return (
        not stand,
        f"the clocks were put right in period {x.plant.period(put_right)}. Periods {stand} keep the leap's record",
    )


main(check)
