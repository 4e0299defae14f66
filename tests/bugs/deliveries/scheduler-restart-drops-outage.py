"""No fault: the schedulers are restarted by SIGTERM, and the routine export comes to both folders meanwhile.

It has a new outage, and an `interfaces.csv` that hasn't changed. Each is written then, and renamed in.
The next schedule must have the outage. With `--control` the export has only the outage.
"""

import signal
import time

from harness import CONTROL, main
from harness.two_lines import NO_OUTAGES, TwoLines


def check():
    c = TwoLines()

    def export(outages):
        for name in c.schedulers:
            c.deliver(name, "outages.csv", outages)
            if not CONTROL:
                c.deliver(name, "interfaces.csv", "area,bus\na001,2\n")

    export(NO_OUTAGES)
    time.sleep(12)
    c.stop(*c.schedulers, how=signal.SIGTERM)
    export(NO_OUTAGES + "branch,2,,\n")
    c.start(*c.schedulers)
    time.sleep(6)
    flows = c.first_flows(c.gate())
    return not flows.get("2"), f"MW by line: {flows}; alarms: {list(c.ping(1).scheduler_alarms)}"


main(check)
