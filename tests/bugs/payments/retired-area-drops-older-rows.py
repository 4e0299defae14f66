"""A retired area sends only its newest 2,400 rows, if any of them is too late to count.

The area is retired in minute 5 of a passed period, and stops. An hour and a half later its operator delivers the meter's
export since then, with a row every 2 s, and starts it once more, as docs/statements.md says.
In the control the export has only that period's rows.
"""

from harness import CONTROL, iso, main, say, until
from harness.books import Paid


def check():
    site = Paid()
    site.pass_gate(0)
    site.go_to(0, 5)
    site.send_rows([(site.at(0, 5), 0.8, 0)])
    site.flexgate("admin", "retire", "t", "--note", "its contract has ended")
    site.stop("area", "scheduler")
    site.go_to(8, 1)
    dates = range(int(site.at(0, 5)) + 2, int(site.at(1 if CONTROL else 8)) + 1, 2)
    text = "time,p_mw,q_mvar\n" + "".join(f"{iso(it)},0.2,0\n" for it in dates)
    name = site.deliver("area", "meter.csv", text)
    for _ in range(2):
        site.start("area")
        site.running["area"].wait(60)
    line = lambda: site.statement()[0]
    holds = until(lambda: line()["metered_mw"] == "0.4", 10, 1)
    say(site.log("area")[-600:])
    return bool(holds), (
        f"{len(dates)} rows were answered with {site.ack('area', name, 1)}. They give 0.4 MW, and "
        f"the statement has {line()['metered_mw']!r} and pays {line()['payment']!r}"
    )


main(check)
