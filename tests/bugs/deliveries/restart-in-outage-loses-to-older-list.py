"""The last delivery stands. No clock is wrong.

While the registry is down, scheduler-2 gets a list. Scheduler-1 starts, gets a later one with line 2 out, and is restarted.
Once the registry is back, the outage must stand. `--control` leaves out that restart.
With `--plain` the lists have no numbers, so nothing orders them. Scheduler-2 then reaches the registry first,
and scheduler-1 must refuse the outage with an alarm. Once it is delivered again, it must stand.
With `--once` too, nobody delivers it again.
"""

import signal
import sys
import time

from harness import CONTROL, main, say, until
from harness.two_lines import NO_OUTAGES, TwoLines

IS_PLAIN = "--plain" in sys.argv


def check():
    c = TwoLines()
    one, two = c.schedulers
    put = c.put if IS_PLAIN else c.put_numbered
    c.deliver(one, "outages.csv", NO_OUTAGES)
    time.sleep(3)
    c.stop(one, how=signal.SIGTERM)
    c.stop(1, 2, 3)
    say(put(two, "outages.csv", NO_OUTAGES + "branch,1,2030-01-01T00:00:00Z,\n", 20))
    c.start(one)
    time.sleep(7)
    say(put(one, "outages.csv", NO_OUTAGES + "branch,2,,\n", 20))
    if not CONTROL:
        c.stop(one, how=signal.SIGTERM)
        c.start(one)
    if IS_PLAIN:
        c.links.cut([one], c.members)
    c.start(1, 2, 3)
    if IS_PLAIN:
        c.expect("the first list", lambda: c.inputs().files["outages.csv"].by == two)
        c.links.heal(reset=True)
        is_told = lambda: "Deliver this one again" in c.health(one)[1]
        if not until(is_told, 20) or not until(lambda: c.ping(1).scheduler_alarms, 10):
            return False, f"the outage lost, and /health says {c.health(one)}"
        if CONTROL or "--once" not in sys.argv:
            say(put(one, "outages.csv", NO_OUTAGES + "branch,2,,\n", 20))
    else:
        time.sleep(20)
    flows = c.first_flows(c.gate())
    return not flows.get("2"), f"MW by line: {flows}; alarms: {list(c.ping(1).scheduler_alarms)}"


main(check)
