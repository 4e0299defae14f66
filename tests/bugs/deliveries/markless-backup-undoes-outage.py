"""A restored folder undoes no delivery (docs/deliveries.md).

The folder's backup is from before the upgrade, so it has plain files and no `kept`. An outage gets 200. The scheduler is stopped,
and its folder is restored. The outage must stand. With `--control` the backup is from after the upgrade.
With `--running` it is `cp -r` over the running scheduler, as in restored-folder-undoes-case.
"""

import shutil
import signal
import subprocess
import sys
import time

from harness import CONTROL, TOP, Stuck, main
from harness.two_lines import CASE, NO_OUTAGES, TwoLines


def check():
    c = TwoLines()
    one = c.schedulers[0]
    folder = TOP / one / "input"
    c.deliver(one, "outages.csv", NO_OUTAGES)
    time.sleep(3)
    if CONTROL:
        shutil.copytree(folder, TOP / "backup")
    else:
        c.flexgate("inputs", "--out", "backup")
    news = "outages.csv", NO_OUTAGES + "branch,2,,\n"
    if "--running" in sys.argv:
        news = "transmission.m", CASE.replace("1 -360 360]", "0 -360 360]")
    if (answer := c.put(one, *news, 20))[0] != 200:
        raise Stuck(f"PUT answered {answer}")
    time.sleep(3)
    if "--running" in sys.argv:
        subprocess.run(["cp", "-rT", TOP / "backup", folder], check=True)
    else:
        c.stop(one, how=signal.SIGTERM)
        shutil.rmtree(folder)
        shutil.copytree(TOP / "backup", folder)
        c.start(one)
    time.sleep(6)
    flows = c.first_flows(c.gate())
    return not flows.get("2"), f"MW by line: {flows}; alarms: {list(c.ping(1).scheduler_alarms)}"


main(check)
