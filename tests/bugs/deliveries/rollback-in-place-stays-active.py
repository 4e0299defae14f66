"""Promise 9, and a machine that returns on an old disk becomes the standby.

Battery y goes out, and both copies and the registry know. The operator's link to the registry then fails. The active copy is
stopped, its folder is put back by `cp -a` from before the outage, and it is started with no reboot. Its link to the standby is up.
With `--control` the folder is removed before that copy.
"""

import shutil
import subprocess
import time

from harness import CONTROL, TOP, main, say
from harness.cut_lists import Y_OUT, running_pair


def check():
    x = running_pair()
    time.sleep(2)
    shutil.copytree(TOP / "a", TOP / "backup", ignore=shutil.ignore_patterns("*.socket"))
    x.plant.out = {"y", "z"}
    x.deliver("area", "outages.csv", Y_OUT)
    x.expect("a to obey it", lambda: set(x.plant.told(0)) == {"x"})
    time.sleep(4)
    x.show("with y out")
    x.links.cut(["a", "b"], x.members)
    x.fail("a")
    if CONTROL:
        shutil.rmtree(TOP / "a")
    subprocess.run(["cp", "-aT", TOP / "backup", TOP / "a"], check=True)
    x.boot("a")
    time.sleep(20)
    say("b holds", repr(x.held("b", "outages.csv")), "and a", repr(x.held("a", "outages.csv")))
    return x.judge("a", 0, 0)


main(check)
