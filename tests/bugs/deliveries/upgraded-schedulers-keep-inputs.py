"""Promise 9: schedulers of 0.5.0 are upgraded with nothing lost, and with no alarm.

Scheduler 1's folder has a list that scheduler 2's has replaced. With `--waiting`, scheduler 2 was cut off when it got
its list, and is upgraded before the registry has that. With `--restored`, the registry is restored at the upgrade from a
backup without it, and only scheduler 1 starts. With `--control` they run this release throughout.
"""

import os
import sys
import time
from signal import SIGTERM

from harness import CONTROL, FLEXGATE, Stuck, main, processes
from harness.two_lines import NO_OUTAGES, TwoLines

WAITING, RESTORED = (it in sys.argv for it in ("--waiting", "--restored"))


def check():
    if "FLEXGATE_0_5" not in os.environ:
        raise Stuck("set FLEXGATE_0_5 to the program of 0.5.0")
    processes.FLEXGATE = FLEXGATE if CONTROL else os.path.abspath(os.environ["FLEXGATE_0_5"])
    c = TwoLines()
    one, two = c.schedulers
    answers = [c.put(one, "outages.csv", NO_OUTAGES + "branch,1,,\n", 20)[0]]
    c.flexgate("admin", "back-up", c.state(c.leader()), "backup")
    time.sleep(3)
    if WAITING:
        c.links.cut([two], c.members)
    answers += [c.put(two, "outages.csv", NO_OUTAGES + "branch,2,,\n", 20)[0]]
    if answers != [200, 202 if WAITING else 200]:
        raise Stuck(f"the PUTs got {answers}")
    time.sleep(3)
    c.stop_all(SIGTERM)
    c.links.heal(reset=True)
    processes.FLEXGATE = FLEXGATE
    for n in c.members if RESTORED else []:
        c.wipe(n)
        c.flexgate("admin", "restore", "backup", c.state(n))
    running = [one] if RESTORED else [one, two]
    c.start(*c.members, *running)
    c.leader()
    time.sleep(8)
    if RESTORED:
        c.gate()
    flows = c.first_flows(c.gate())
    health = [c.health(it) for it in running]
    left = [it.name for name in running for it in (c.folder(name) / "input").glob("*.*")]
    holds = flows.get("1") and not flows.get("2") and not left
    return bool(holds) and all(it[0] == 200 for it in health), (
        f"MW by line: {flows}; /health: {health}; left in the folders: {left}"
    )


main(check)
