"""A period with no reading is never guessed, and a mean "may be dated up to a minute late".

Means are dated at minute 1, 16, 31 and 46. Period 1 has none. With --control they are a second earlier.
"""

from harness import CONTROL, main
from harness.books import Paid, show

LATE_S = 59 if CONTROL else 60


def check():
    site, mean = Paid(), (1.001002, 0.002)
    for period in range(5):
        site.read_charge()
        asked = site.asked(site.pass_gate(period))
        site.go_to(period, LATE_S / 60)
        if period != 2:
            site.send_rows([(site.at(period) + LATE_S, *mean)])
        mean = asked
    show(lines := site.statement())
    got, paid = lines[1]["metered_mw"], lines[1]["payment"]
    return not got, f"period 1 was never read, and shows '{got}' MW, paid '{paid}'"


main(check)
