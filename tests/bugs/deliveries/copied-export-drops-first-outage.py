"""No fault: a document that has its marker is taken, however it was written.

The schedulers first start, or are upgraded, while line 2 is out. It comes back. When it goes out again, the routine export
is copied into the running schedulers' folders by `cp export/* input/`. The next schedule must have the outage.
With `--control` the first outage comes only after their first start.
"""

import time

from harness import CONTROL, main, until
from harness.two_lines import CASE, NO_OUTAGES, TwoLines

OUT = NO_OUTAGES + "branch,2,,\n"


class Begun(TwoLines):
    def launch(self, who, **options):
        if self.role(who) == "scheduler" and not CONTROL:
            self.deliver(who, "outages.csv", OUT)
        super().launch(who, **options)


def check():
    c = Begun()
    for text in OUT, NO_OUTAGES:
        for name in c.schedulers:
            c.deliver(name, "outages.csv", text)
        time.sleep(8)
    version = c.inputs().version
    files = {"interfaces.csv": "area,bus\na001,2\n", "outages.csv": OUT, "transmission.m": CASE}
    c.copy_export(files)
    until(lambda: c.inputs().version > version, 15)
    flows = c.first_flows(c.gate())
    return not flows.get("2"), f"MW by line: {flows}; alarms: {list(c.ping(1).scheduler_alarms)}"


main(check)
