"""The readings that the registry acknowledged in an area's last period never reach its statement.

The area follows period 0's setpoint, and sends a spot value each minute, at 30 s past. It was held
before the next gate, so that period is its last job. When the period is over, the operator stops
the area and the administrator retires it. Four more cycles pass.
With --control the area is stopped at the same time, but not retired.
"""

import signal

from harness import CONTROL, main
from harness.books import Paid, due, show


def check():
    site = Paid()
    p_mw, q_mvar = site.asked(site.pass_gate(0))
    site.flexgate("admin", "hold", "t", "--note", "leaves the exchange after this period")
    for minute in range(15):
        if minute == 10:
            site.gate(1)
        site.go_to(0, minute + 0.5)
        site.send_rows([(site.at(0, minute + 0.5), p_mw, q_mvar)])
    site.go_to(1)
    site.stop("area", how=signal.SIGTERM)
    if not CONTROL:
        site.flexgate("admin", "retire", "t", "--note", "its contract has ended")
    for period in range(2, 6):
        cycle = site.cycle().number
        site.go_to(period, -5.3)
        site.go_to(period, -3.5)
        site.expect("the cycle to end", lambda: site.cycle().number > cycle)
    lines = site.statement()
    show(lines)
    line = lines[0]
    holds = line["payment"] != "" and abs(float(line["payment"]) - due(line, p_mw)) < 0.011
    return holds, (
        f"the registry acknowledged 15 readings of {p_mw:.6f} MW in period 0, worth {due(line, p_mw)}. "
        f"An hour later the statement has metered_mw={line['metered_mw']!r}, payment={line['payment']!r}"
    )


main(check)
