"""An area's own log, status and /health never show the missed-setpoint alarm, though docs/area.md lists it there.

The plant ignores three setpoints in a row. With --control it keeps them.
"""

import json

from harness import CONTROL, Stuck, main, until
from harness.books import Paid

IDLE, WORDS = (1.001002, 0.002), "has missed its setpoint"


def check():
    site, mean = Paid(), IDLE
    for period in range(4):
        site.read_charge()
        asked = site.asked(site.pass_gate(period))
        site.go_to(period)
        site.send_rows([(site.at(period), *mean)])
        mean = asked if CONTROL else IDLE
    is_raised = any(WORDS in it for it in site.findings())
    if is_raised == CONTROL:
        raise Stuck(f"the registry's findings are {site.findings()}")
    shown = lambda: {
        "log": WORDS in site.log("area"),
        "status": WORDS in json.dumps(site.status("area")),
        "health fails": site.health("area")[0] == 503,
    }
    holds = until(lambda: set(shown().values()) == {is_raised}, 15)
    return bool(holds), f"the registry has the alarm: {is_raised}. At the area: {shown()}"


main(check)
