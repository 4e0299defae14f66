"""CHANGELOG, "To go back": the fetched inputs keep an outage that was delivered since the backup.

`--without-step` doesn't deliver the list again once 0.4.0 runs, and must fail.
"""

import os
import shutil
import signal
import sys
import time

from harness import TOP, main
from harness.last_release import last_release
from harness.releases import Aged

EARLIER = "element,row,from,until\nbranch,3,2028-01-01T00:00:00Z,\n"
LATER = EARLIER + "branch,5,,\n"


def check():
    os.environ["OLD_FLEXGATE"] = last_release()
    x = Aged(with_ties=False)
    x.deliver("scheduler-1", "outages.csv", EARLIER)
    x.go_live()
    x.play_cycle()
    x.upgrade_northmark()
    time.sleep(2)
    x.deliver("scheduler-1", "outages.csv", LATER)
    time.sleep(3)
    x.flexgate("inputs", "--out", "fetched")
    assert (TOP / "fetched/outages.csv").read_text() == LATER

    x.stop_all(signal.SIGTERM)
    for file in (TOP / "fetched").iterdir():
        shutil.copy(file, TOP / "scheduler-1/input")
    x.use(x.old)
    for n in x.members:
        x.wipe(n)
        x.flexgate("admin", "restore", "backup", x.state(n))
    for area in x.areas:
        x.wipe(area)
    x.start(*x.members)
    x.healthy(*x.members)
    x.point_admin(x.members)
    x.go_live()
    x.await_summaries()
    if "--without-step" not in sys.argv:
        # The summaries may be the backup's, so they don't show that anything runs yet.
        x.expect("the scheduler", lambda: "scheduler-1" in x.ping(x.leader()).schedulers)
        x.deliver("scheduler-1", "outages.csv", LATER)
    time.sleep(3)
    schedule = x.outputs("scheduler-1", x.gate())
    mw = schedule["flows"][4]["p_mw"][0]
    alarms = [it for it in x.flexgate("status").stdout.splitlines() if "ALARM" in it]
    return not mw, f"the line that is out carries {mw} MW: {alarms}"


main(check)
