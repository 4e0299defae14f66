"""A valid `PUT` takes effect while the disk is full, since the registry is where a scheduler's inputs are saved.

A line is taken out at a scheduler whose input folder has no room. With `--control` it has room. It needs the right to mount.
"""

import shutil
from signal import SIGTERM

from harness import CONTROL, TOP, main, mounts, until
from harness.two_lines import NO_OUTAGES, TwoLines


def check():
    x, name = TwoLines(), "scheduler-1"
    folder = x.folder(name) / "input"
    x.expect("its first start to end", lambda: not (folder / "transmission.m").exists())
    x.stop(name, how=SIGTERM)
    shutil.move(folder, TOP / "moved")
    mounts.small_disk(folder, "4m")
    shutil.copytree(TOP / "moved", folder, dirs_exist_ok=True)
    x.start(name)
    x.expect("the scheduler", lambda: x.health(name)[0] == 200)
    if not CONTROL:
        mounts.fill(folder)
    answer = x.put(name, "outages@1.csv", NO_OUTAGES + "branch,1,,\n", 60)
    until(lambda: "outages.csv" in x.inputs().files, 20)
    flows = x.first_flows(x.gate())
    return not flows.get("1"), f"the outage of line 1 got {answer}, and the flows are {flows} MW"


main(check)
