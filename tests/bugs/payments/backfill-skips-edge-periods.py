"""A gap is filled as docs/statements.md says, but the periods in which it began and ended keep a guess.

The meter gives a spot value each minute. The plant takes a minute to reach period 0's setpoint, and
trips in the last 2 minutes of period 2. The meter's link is down from minute 1 of period 0 until
minute 14 of period 2. Live readings resume, and then one file brings every row.
With --control the link stays up, and the same file is sent all the same.
"""

import time

from harness import CONTROL, main, say
from harness.books import Paid, due, show


def check():
    site = Paid(area_config="max_age.meter_s = 3600")
    true = {}
    for period in range(3):
        site.read_charge()
        p_mw, q_mvar = site.asked(site.pass_gate(period))
        for minute in range(1, 16):
            is_idle = (period, minute) in ((0, 1), (2, 14), (2, 15))
            true[site.at(period, minute)] = (1.001, 0.002) if is_idle else (p_mw, q_mvar)
        # Up to the next gate, or the end.
        end = site.at(period, 15 if period == 2 else 9)
        for at in (it for it in true if site.at(period, -6) < it <= end):
            if at == site.at(2, 10):
                site.pass_gate(3)
            if CONTROL or not site.at(0, 1) < at < site.at(2, 14):
                site.go_to(0, (at - site.at(0)) / 60)
                site.send_rows([(at, *true[at])])
    site.go_to(3, 1)
    site.send_rows([(site.at(3, 1), 1.001, 0.002)])
    site.go_to(3, 2)
    answer = site.send_rows(
        [*((at, *it) for at, it in true.items()), (site.at(3, 2), 1.001, 0.002)]
    )
    say("The file with all 45 rows and a current one got", answer)
    time.sleep(2)
    status = site.status("area")
    say(
        "refused:", status["refused"], "warnings:", status["warnings"], "findings:", site.findings()
    )
    lines, wrong = site.statement(), []
    show(lines)
    for period in range(3):
        mean = sum(true[site.at(period, minute)][0] for minute in range(1, 16)) / 15
        line = lines[period]
        if abs(float(line["metered_mw"] or "inf") - mean) > 1e-4:
            wrong.append(
                f"period {period} shows {line['metered_mw']} MW and pays {line['payment']}, "
                f"where its rows give {mean:.6f} MW and {due(line, mean)}"
            )
    return not wrong, "; ".join(wrong) or "all three periods have the mean of their 15 rows"


main(check)
