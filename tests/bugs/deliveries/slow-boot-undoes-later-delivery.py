"""Promise 8, while a scheduler crashes and its clock jumps: an acknowledged delivery stays in force.

A scheduler is down, and a list is put in its folder. Five seconds later the other is given the outage of
line 2, and answers 200. The first then starts with its clock 10 minutes slow. In the control its clock is right.
"""

import time

from harness import CONTROL, Stuck, main
from harness.shims import shift_clock
from harness.two_lines import NO_OUTAGES, TwoLines


def check():
    c = TwoLines()
    time.sleep(3)
    c.stop("scheduler-2")
    c.deliver("scheduler-2", "outages.csv", NO_OUTAGES + "branch,1,2040-01-01T00:00:00Z,\n")
    time.sleep(5)
    if c.put_numbered("scheduler-1", "outages.csv", NO_OUTAGES + "branch,2,,\n", 10)[0] != 200:
        raise Stuck("the other scheduler didn't take the file")
    made = c.inputs().version
    time.sleep(3)
    shift_clock(c, "scheduler-2", 0 if CONTROL else -600)
    c.start("scheduler-2")
    c.expect("both schedulers", lambda: len(c.ping(1).schedulers) == 2)
    time.sleep(5)
    cycle = c.gate()
    flows = c.first_flows(cycle)
    return not flows.get("2"), (
        f"the outage of line 2 got 200, as version {made}. The schedule is from version "
        f"{c.ended(cycle).schedule.inputs}, whose outages.csv is by {c.inputs().files['outages.csv'].by}. "
        f"MW by line, each rated 50: {flows}. /health: {[c.health(it)[0] for it in c.schedulers]}, "
        f"alarms: {list(c.ping(1).scheduler_alarms)}"
    )


main(check)
