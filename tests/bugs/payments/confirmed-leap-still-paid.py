"""docs/statements.md: after `admin confirm-leap`, "no period is paid from the leap".

Period 5 was scheduled during the leap, and has just begun again when the clocks are put right, so the exchange goes back
only to period 6. The area has no outputs in the real period 5, yet the statement pays it by the leap's cycle.
With --control it looks at period 6, which is scheduled again.
"""

from harness import CONTROL, main
from harness.leaps import Leapt


def check():
    x = Leapt()
    last = x.leap()
    x.confirm(last)
    outputs = x.orders(5)
    for period in 6, 7:
        x.play(period)
    x.go_to(7, 1)
    x.read()
    period = 6 if CONTROL else 5
    line = x.statement()[period]
    return int(line["cycle"]) > last or not float(line["payment"] or 0), (
        f"the leap was cycles 3 to {last}. Period {period} is paid {line['payment']} by cycle {line['cycle']}."
        f" When period 5 really came, the area's outputs were {outputs}"
    )


main(check)
