"""Promise 8: an acknowledged delivery is never lost, and no promise depends on clocks.

Scheduler 1 starts out of touch, on a right clock. That then steps ahead, and it is sent an empty outage list (202).
Later scheduler 2 is sent an outage (200). The clock is set right, scheduler 1 is restarted, and the link returns.
With --control no clock is wrong.
"""

import signal
import time

from harness import CONTROL, Stuck, main, until
from harness.shims import shift_clock
from harness.two_lines import NO_OUTAGES, TwoLines


def check():
    c = TwoLines()
    one, two = c.schedulers
    c.stop(one)
    shift_clock(c, one, 0)
    c.links.cut([one], c.members)
    c.start(one)
    c.expect("its port", lambda: c.health(one)[0])
    time.sleep(7)
    shift_clock(c, one, 0 if CONTROL else 30)
    time.sleep(1)
    answers = [c.put(one, "outages.csv", NO_OUTAGES, 30)]
    passed = time.time() + 32
    time.sleep(3)
    answers += [c.put(two, "outages.csv", NO_OUTAGES + "branch,2,,\n", 30)]
    if [it[0] for it in answers] != [202, 200]:
        raise Stuck(f"the PUTs got {answers}")
    version = c.inputs().version
    shift_clock(c, one, 0)
    time.sleep(max(0, passed - time.time()))  # The wrong date is no longer in the future.
    c.stop(one, how=signal.SIGTERM)
    c.start(one)
    c.links.heal(reset=True)
    until(lambda: c.inputs().version > version, 25)
    flows = c.first_flows(c.gate())
    return not flows.get("2"), (
        f"line 2's outage was delivered last, and got 200. The schedule's flows are {flows} MW;"
        f" alarms: {list(c.ping(1).scheduler_alarms)}"
    )


main(check)
