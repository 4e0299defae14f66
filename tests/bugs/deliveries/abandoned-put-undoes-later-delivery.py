"""Promise 8, while a scheduler pauses: a schedule has every acknowledged delivery from before its gate.

One scheduler is paused. A sender's `PUT` to it times out, so the sender hangs up and gives that file to the
other. It then gives the other the outage of line 2, and gets 200. Seconds later the first scheduler runs again.
The control sends nothing to the paused one. It is a race, so there are up to five rounds.
"""

import signal
import time

from harness import CONTROL, Stuck, main
from harness.two_lines import NO_OUTAGES, TwoLines


def check():
    c = TwoLines()
    for attempt in range(1, 6):
        c.send("scheduler-1", signal.SIGSTOP)
        if not CONTROL and c.put("scheduler-1", "outages.csv", NO_OUTAGES, 2)[0] is not None:
            raise Stuck("the paused scheduler answered")
        for text in NO_OUTAGES, NO_OUTAGES + "branch,2,,\n":
            if c.put("scheduler-2", "outages.csv", text, 10)[0] != 200:
                raise Stuck("the other scheduler didn't take the file")
            time.sleep(2)
        made = c.inputs().version
        c.send("scheduler-1", signal.SIGCONT)
        time.sleep(3)
        cycle = c.gate()
        if (flows := c.first_flows(cycle)).get("2"):
            break
    return not flows.get("2"), (
        f"round {attempt}: the outage of line 2 got 200, as version {made}. The schedule is from version "
        f"{c.ended(cycle).schedule.inputs}, whose outages.csv is by {c.inputs().files['outages.csv'].by}. "
        f"MW by line, each rated 50: {flows}. /health: {[c.health(it)[0] for it in c.schedulers]}, "
        f"alarms: {list(c.ping(1).scheduler_alarms)}"
    )


main(check)
