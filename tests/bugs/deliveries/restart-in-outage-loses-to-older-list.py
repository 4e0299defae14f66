"""The last delivery stands. No clock is wrong.

While the registry is down, scheduler-2 gets a list. Scheduler-1 starts, gets a later one with line 2 out, and is restarted.
Once the registry is back, the outage must stand. `--control` leaves out that restart.
With `--plain` the lists have no numbers, so nothing orders them. If the outage loses, its scheduler must then raise an alarm.
"""

import signal
import sys
import time

from harness import CONTROL, main, say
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
    c.start(1, 2, 3)
    time.sleep(20)
    flows = c.first_flows(c.gate())
    alarms = list(c.ping(1).scheduler_alarms)
    is_told = IS_PLAIN and any(it.startswith(f"{one}: outages.csv") for it in alarms)
    return not flows.get("2") or is_told, f"MW by line: {flows}; alarms: {alarms}"


main(check)
