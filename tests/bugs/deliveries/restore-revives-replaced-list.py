"""docs/scheduler.md: the last delivery stands, and a scheduler gives a restored registry the files "that it has lost".

Line 1 is out at the backup. An administrator puts it back in service. Scheduler 2 is stopped. The line goes out again, so the
backup has the right list. The registry is restored, and both schedulers start. With `--control` scheduler 2 is not stopped early.
With `--put` the lists go to scheduler 1.
"""

import time
from signal import SIGTERM
from sys import argv

from harness import CONTROL, main
from harness.two_lines import NO_OUTAGES, TwoLines


def check():
    x, outage = TwoLines(), NO_OUTAGES + "branch,1,,\n"

    def send(text):
        if "--put" in argv:
            assert x.put("scheduler-1", "outages.csv", text, 20)[0] == 200
        else:
            x.deliver_inputs("outages.csv", text, time.time())
        time.sleep(3)

    send(outage)
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    send(NO_OUTAGES)
    if not CONTROL:
        x.stop("scheduler-2", how=SIGTERM)
    send(outage)
    assert not x.first_flows(x.gate()).get("1")
    x.stop_all(SIGTERM)
    for n in x.members:
        x.wipe(n)
        x.flexgate("admin", "restore", "backup", x.state(n))
    x.start(*x.members, "scheduler-1")
    x.leader()
    time.sleep(6)
    x.start("scheduler-2")
    time.sleep(6)
    x.gate()
    flows = x.first_flows(x.gate())
    alarms = [it for it in x.flexgate("status").stdout.splitlines() if it.startswith("ALARM")]
    health = [x.health(it) for it in x.schedulers]
    return not flows.get("1") or bool(alarms), (
        f"line 1 is out; MW by line: {flows}; alarms {alarms}; /health {health}"
    )


main(check)
