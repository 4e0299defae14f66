"""A row replaces the one with its date, whichever copy runs the area later.

Both copies get a wrong mean. The standby is down for its correction, returns, and takes over.
With --control it is down for the wrong mean too.
"""

import signal
import time

from harness import CONTROL, TOP, Stuck, iso, main
from harness.formats import meter_text
from harness.twins import Twins


def check():
    site = Twins()
    asked = site.asked(site.pass_gate(0))
    site.gate(1)
    site.go_to(1)
    if not CONTROL:
        answer = site.put_meter("twin", meter_text(iso(site.at(1)), "1.1", "0"))
        if answer[0] != 200:
            raise Stuck(f"PUT meter.csv at the standby answered {answer}")
    site.stop("twin", how=signal.SIGTERM)
    site.send_rows([(site.at(1), 1.1, 0)])
    site.go_to(1, 1)
    site.send_rows([(site.at(1), *asked), (site.at(1, 1), *asked)])
    site.go_to(1, 2)
    site.send_rows([(site.at(1, 2), *asked)])
    before = site.statement()[0]
    if not float(before["payment"] or 0):
        raise Stuck(f"the correction did not count: {before}")
    site.start("twin")
    site.expect("a standby", lambda: site.health("twin")[0] == 200)
    incarnation = site.view("t").status.incarnation
    site.flexgate("handover", TOP / "area")
    site.expect("the takeover", lambda: site.view("t").status.incarnation > incarnation)
    time.sleep(4)
    after = site.statement()[0]
    told = lambda it: f"{it['metered_mw']} MW, paid {it['payment']}"
    return after == before, f"period 0 was corrected to {told(before)}, and now has {told(after)}"


main(check)
