"""The standby's whole folder, with its state, is restored from a backup of over two hours ago, by a copy that keeps no dates.

It is stopped for that. It must then take the active copy's newer list, and use that after a takeover.
`--control` does the same with a backup that is only 20 minutes old.
"""

import shutil
import time

from harness import CONTROL, TOP, main, say
from harness.pair import Pair
from harness.plant import battery

LATER = 1 if CONTROL else 9


def copy(source, target, how):
    shutil.copytree(source, target, copy_function=how, ignore=shutil.ignore_patterns("*.socket"))


def check():
    stores = [battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)]
    x = Pair(stores, load={LATER: 3.0}, files={"outages.csv": "id\n"})
    x.read()
    x.pass_gate(0)
    x.fail("b")
    copy(TOP / "b", TOP / "backup", shutil.copy2)
    x.boot("b")
    x.wait_in_step("b")
    for period in range(1, LATER + 1):
        x.read()
        x.pass_gate(period)
    x.go_to(LATER, 1)
    x.read()
    x.plant.out = {"y"}
    x.deliver("area", "outages.csv", "id\ny\n")
    time.sleep(8)
    x.show("with y out", LATER)

    x.fail("b")
    shutil.rmtree(TOP / "b")
    copy(TOP / "backup", TOP / "b", shutil.copy)  # As `cp -r` or `scp -r` does.
    time.sleep(1)
    x.boot("b")
    x.wait_in_step("b")
    x.read()
    time.sleep(3)
    say("b is in step, and holds", repr(x.held("b", "outages.csv")))
    x.fail("a")
    x.wait_followed("b")
    return x.serves("b", LATER)


main(check)
