"""No fault: a higher revision stands, though its bytes have been in force before.

The schedulers are restarted by SIGTERM, and the whole routine export is renamed in meanwhile.
Its outage has been there once before, as in copied-export-drops-outage. With `--control` the export leaves out the case.
"""

import signal
import time

from harness import CONTROL, main
from harness.two_lines import CASE, NO_OUTAGES, TwoLines

OUT = NO_OUTAGES + "branch,2,,\n"


def check():
    c = TwoLines()

    def export(outages):
        for name in c.schedulers:
            c.deliver(name, "outages.csv", outages)
            c.deliver(name, "interfaces.csv", "area,bus\na001,2\n")
            if not CONTROL:
                c.deliver(name, "transmission.m", CASE)

    for text in OUT, NO_OUTAGES:
        export(text)
        time.sleep(6)
    c.stop(*c.schedulers, how=signal.SIGTERM)
    export(OUT)
    c.start(*c.schedulers)
    time.sleep(6)
    flows = c.first_flows(c.gate())
    return not flows.get("2"), f"MW by line: {flows}; alarms: {list(c.ping(1).scheduler_alarms)}"


main(check)
