"""Promise 8, with no fault: a schedule has every acknowledged delivery from before its gate.

The list with line 2's outage is emptied in one scheduler's folder. Half a second later it is sent to the other,
which answers 200. The control waits 5 s between the two. With `--frozen`, the first scheduler is paused and
cut off meanwhile, the two steps are 10 s apart, and the second list is another.
"""

import signal
import sys
import time

from harness import CONTROL, Stuck, main
from harness.two_lines import NO_OUTAGES, TwoLines

OUTAGE, FROZEN = NO_OUTAGES + "branch,2,,\n", "--frozen" in sys.argv and not CONTROL


def check():
    c = TwoLines()

    def put(name, text):
        if c.put_numbered(name, "outages.csv", text, 10)[0] != 200:
            raise Stuck(f"{name} didn't take the list")

    put("scheduler-1", NO_OUTAGES + "branch,1,,\n" if FROZEN else OUTAGE)
    time.sleep(3)
    if FROZEN:
        c.send("scheduler-1", signal.SIGSTOP)
        c.links.cut(["scheduler-1"], c.members)
    c.deliver("scheduler-1", "outages.csv", NO_OUTAGES)
    time.sleep(5 if CONTROL else 10 if FROZEN else 0.5)
    put("scheduler-2", OUTAGE)
    made = c.inputs().version
    c.send("scheduler-1", signal.SIGCONT)
    time.sleep(4)
    c.links.heal()
    time.sleep(4)
    cycle = c.gate()
    flows, file = c.first_flows(cycle), c.inputs().files["outages.csv"]
    return not flows.get("2"), (
        f"the outage of line 2 got 200, as version {made}. The schedule is from version "
        f"{c.ended(cycle).schedule.inputs}, whose outages.csv was delivered by "
        f"{file.by}. MW by line, each rated 50: {flows}. /health: {[c.health(it)[0] for it in c.schedulers]}, "
        f"alarms: {list(c.ping(1).scheduler_alarms)}"
    )


main(check)
