"""The missed-setpoint alarm takes no account of periods that a late file filled.

The meter gives each period's mean. The plant misses periods 0 and 1, keeps period 2 and misses 3.
Period 2's mean goes astray, and is sent with a current reading 2 minutes before period 3 ends.
No three periods in a row were missed, and the statement says so. With --control it is sent on time.
"""

from harness import CONTROL, main
from harness.books import Paid, show

IDLE = (1.001002, 0.002)


def check():
    site = Paid(area_config="max_age.meter_s = 3600")
    asked = []
    for period in range(5):
        site.read_charge()
        asked.append(site.asked(site.pass_gate(period)))
        if period == 4:
            site.go_to(3, 12)
            site.send_rows([(site.at(3, 12), *IDLE)])
            site.go_to(3, 13)
            site.send_rows([(site.at(3), *asked[2]), (site.at(3, 13), *IDLE)])
        site.go_to(period)
        if period != 3 or CONTROL:
            site.send_rows([(site.at(period), *(asked[2] if period == 3 else IDLE))])
    lines = site.statement()
    show(lines)
    off = lambda it: abs(float(it["metered_mw"]) - float(it["setpoint_mw"])) > 0.1
    missed = [period for period in range(4) if off(lines[period])]
    alarms = [it for it in site.findings() if "missed its setpoint" in it]
    return (
        not alarms,
        f"the statement shows misses in periods {missed}, and the alarms are {alarms}",
    )


main(check)
