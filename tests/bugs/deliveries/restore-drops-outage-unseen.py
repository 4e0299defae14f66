"""The manual's steps for a restore, and "deliver to either scheduler". A lost delivery should return, or raise an alarm.

After the backup, scheduler 2 gets an outage, and scheduler 1 schedules with it. Scheduler 2's machine is lost with the
replicas'. --control: it survives. --admin: an administrator delivered the outage, and both schedulers survive.
"""

import time
from signal import SIGTERM
from sys import argv

from harness import CONTROL, main
from harness.two_lines import NO_OUTAGES, TwoLines


def check():
    x, outage = TwoLines(), NO_OUTAGES + "branch,1,,\n"
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    if "--admin" in argv:
        x.deliver_inputs("outages.csv", outage, time.time())
    else:
        assert x.put("scheduler-2", "outages.csv", outage, 20)[0] == 200
    assert not x.first_flows(x.gate()).get("1")
    x.stop_all(SIGTERM)
    for n in x.members:
        x.wipe(n)
        x.flexgate("admin", "restore", "backup", x.state(n))
    x.start(*x.members, *x.schedulers[: 2 if CONTROL or "--admin" in argv else 1])
    x.leader()
    time.sleep(8)
    x.gate()
    flows = x.first_flows(x.gate())
    alarms = [it for it in x.flexgate("status").stdout.splitlines() if it.startswith("ALARM")]
    health = x.health("scheduler-1")
    holds = not flows.get("1") or bool(alarms) or health[0] != 200
    return (
        holds,
        f"line 1 is out, and each takes 50 MVA: {flows}; alarms {alarms}; /health {health}",
    )


main(check)
