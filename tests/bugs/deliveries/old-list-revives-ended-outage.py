"""An old list that is put back must not bring back an outage that has ended.

Line 2's outage has ended. Scheduler 2 is stopped, and its old list is put back, as by `git checkout .`. It starts, raises
its alarm, and is stopped to be mended. The outage must not count. With `--control` it keeps running.
"""

import time
from signal import SIGTERM

from harness import CONTROL, main
from harness.two_lines import NO_OUTAGES, TwoLines


def check():
    x, old = TwoLines(), NO_OUTAGES + "branch,2,,\n"
    alarms = lambda: [it for it in x.flexgate("status").stdout.splitlines() if "outages" in it]
    for text in old, NO_OUTAGES:
        assert x.put("scheduler-2", "outages.csv", text, 20)[0] == 200
        time.sleep(3)
    x.stop("scheduler-2", how=SIGTERM)
    x.drop_plain("scheduler-2", "outages.csv", old)
    x.start("scheduler-2")
    time.sleep(5)
    raised = alarms()
    if not CONTROL:
        x.stop("scheduler-2", how=SIGTERM)
    time.sleep(20)
    flows = x.first_flows(x.gate())
    return bool(flows.get("2") and raised), (
        f"both lines are in service; MW by line: {flows}; alarms {raised};"
        f" /health {x.health('scheduler-1')}"
    )


main(check)
