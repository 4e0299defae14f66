"""An acknowledged version is never lost, with one disk of three at fault.

A test cluster of 0.2.0 ran at the same addresses as the live one, and has the longer log. At the upgrade, replica 3 starts on that
old `state`. It needs $OLDER_FLEXGATE, the program of 0e0760a. With `--control` replica 3 starts on an empty one.
"""

import os
import shutil
import signal
import time

from harness import CONTROL, FLEXGATE, TOP, Stuck, main, processes, say, until
from harness.hand import Hand, enrol
from harness.study import Study


def check():
    if "OLDER_FLEXGATE" not in os.environ:
        raise Stuck("set OLDER_FLEXGATE to the program of 0e0760a")
    processes.FLEXGATE = os.path.abspath(os.environ["OLDER_FLEXGATE"])
    x = Study(areas=0)
    for _ in range(20):
        x.gate()
    for _ in range(2):  # Its tests include a loss of power.
        x.stop_all()
        x.start(*x.members)
        x.leader()
    x.stop_all(signal.SIGTERM)
    shutil.copytree(x.state(3), TOP / "trial")
    for n in x.members:
        x.wipe(n)
        (x.folder(n) / "keys/landmark").unlink(missing_ok=True)

    x.start(*x.members)
    x.flexgate("admin", "form", "--study", "--periods", 4)
    enrol(x, "a001", 0, 0, most=None)
    x.hands, x.schedules = [Hand(x, "a001").start()], {}
    x.submit_all(2)
    x.gate()
    time.sleep(1)
    x.stop_all(signal.SIGTERM)
    x.wipe(3)
    if not CONTROL:
        (TOP / "trial").rename(x.state(3))
    processes.FLEXGATE = FLEXGATE
    x.start(*x.members)
    if not until(lambda: all(x.ping(n).serving for n in (1, 2)), 30):
        say("they wait, so replica 3 is emptied:", x.log(1).splitlines()[-1])
        x.wipe(3)
        (x.folder(3) / "keys/landmark").unlink(missing_ok=True)
        x.start(3)
        x.leader()
    seen = x.overview()
    if [it.area for it in seen.areas] == ["a001"] and not x.unreadable():
        return True, "the live history is whole"
    kept = sorted(it.name for it in x.state(1).glob("*.log*"))
    return (
        False,
        f"all three serve the test cluster's cycle {seen.cycle.number}, with no area; replica 1's logs are {kept}",
    )


main(check)
