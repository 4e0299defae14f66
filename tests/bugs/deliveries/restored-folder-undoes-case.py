"""A variant of restored-folder-undoes-delivery, for a scheduler that gets no inotify instance.

A case that has line 2 out gets 200. The running scheduler's whole folder is then copied back from before it, by `cp -r`.
With `--control` the scheduler has its instance.
"""

import shutil
import subprocess
import time

from harness import CONTROL, TOP, Stuck, main, shims
from harness.two_lines import CASE, TwoLines


def check():
    c = TwoLines()
    one = c.schedulers[0]
    c.stop(one)
    if not CONTROL:
        shims.no_inotify(c, one)
    c.start(one)
    c.expect("its port", lambda: c.health(one)[0] == 200)

    def back_up():
        """It fails if a file is renamed meanwhile."""
        shutil.rmtree(TOP / "backup", ignore_errors=True)
        return subprocess.run(["cp", "-a", TOP / one / "input", TOP / "backup"]).returncode == 0

    c.expect("a backup", back_up)
    answer = c.put(one, "transmission.m", CASE.replace("1 -360 360]", "0 -360 360]"), 20)
    if answer[0] != 200:
        raise Stuck(f"PUT answered {answer}")
    time.sleep(3)
    subprocess.run(["cp", "-rT", TOP / "backup", TOP / one / "input"], check=True)
    time.sleep(5)
    flows = c.first_flows(c.gate())
    return not flows.get("2"), f"MW by line: {flows}; alarms: {list(c.ping(1).scheduler_alarms)}"


main(check)
