"""A period's last reading is stretched forwards, though "a reading stands for the time since the one before".

The meter gives each quarter-hour's mean, dated 1 s after the period's end, as a cron job that
stamps its own time does. The plant follows periods 0 and 2, and is out of order in period 1.
With --control the means are dated on the very second.
"""

from harness import CONTROL, main
from harness.books import Paid, due, show

LATE_S = 0 if CONTROL else 1
IDLE = (1.001002, 0.002)


def check():
    site = Paid()
    readings, mean = [], IDLE
    for period in range(5):
        site.read_charge()
        asked = site.asked(site.pass_gate(period))
        site.go_to(period, LATE_S / 60)
        readings.append((site.at(period) + LATE_S, *mean))
        site.send_rows(readings[-1:])
        mean = asked if period in (0, 2) else IDLE
    lines, wrong = site.statement(), []
    show(lines)
    for period in range(3):
        start, end, line = site.at(period), site.at(period + 1), lines[period]
        spans = ((max(a[0], start), min(b[0], end), b[1]) for a, b in zip(readings, readings[1:]))
        right = sum(max(0, until - since) * p_mw for since, until, p_mw in spans) / 900
        if abs(float(line["metered_mw"] or "inf") - right) > 0.005:
            wrong.append(
                f"period {period} shows {line['metered_mw']} MW and pays {line['payment']}, "
                f"where the documented rule gives {right:.3f} MW and {due(line, right)}"
            )
    return not wrong, "; ".join(wrong) or "each reading stood for the time since the one before"


main(check)
