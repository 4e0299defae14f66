"""The standby's whole folder is restored from a fresh backup, by a copy that keeps no dates.

It starts while its network is still down, and is started again, as by the reboot that docs/standby.md asks for.
It must then take the active copy's newer list. `--control` leaves out the first start.
"""

import shutil
import time

from harness import CONTROL, TOP, main, say
from harness.pair import Pair
from harness.plant import battery


def copy(source, target, how):
    shutil.copytree(source, target, copy_function=how, ignore=shutil.ignore_patterns("*.socket"))


def check():
    stores = [battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)]
    x = Pair(stores, load={0: 3.0}, files={"outages.csv": "id\n"})
    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    x.fail("b")
    copy(TOP / "b", TOP / "backup", shutil.copy2)
    x.boot("b")
    x.wait_in_step("b")
    x.plant.out = {"y"}
    x.deliver("area", "outages.csv", "id\ny\n")
    time.sleep(8)
    x.show("with y out")

    x.fail("b")
    shutil.rmtree(TOP / "b")
    copy(TOP / "backup", TOP / "b", shutil.copy)  # As `cp -r` or `scp -r` does.
    time.sleep(1)
    if not CONTROL:
        x.links.cut(["b"], ["a", 1, 2, 3])
        x.boot("b")
        time.sleep(3)
        x.fail("b")
        x.links.heal(reset=True)
    x.boot("b")
    x.wait_in_step("b")
    x.read()
    time.sleep(3)
    say("b is in step, and holds", repr(x.held("b", "outages.csv")))
    x.fail("a")
    x.wait_followed("b")
    return x.judge("b", 0)


main(check)
