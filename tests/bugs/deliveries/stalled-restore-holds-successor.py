"""A variant of slow-restore-holds-successor: the restore is quick, but stalls for 3 s just before the list.

The stopped standby's whole folder is restored by a copy that keeps no dates, as `scp -r` or `rsync -r`.
It must take the active copy's newer list, and use it after a takeover. With `--control` the list is copied first.
"""

import shutil
import time

from harness import CONTROL, TOP, main, say
from harness.pair import Pair
from harness.plant import battery


def check():
    stores = [battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)]
    x = Pair(stores, load={0: 3.0}, files={"outages.csv": "id\n"})
    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    x.fail("b")
    shutil.copytree(TOP / "b", TOP / "backup", ignore=shutil.ignore_patterns("*.socket"))
    x.boot("b")
    x.wait_in_step("b")
    x.plant.out = {"y"}
    x.deliver("area", "outages.csv", "id\ny\n")
    time.sleep(8)
    x.show("with y out")

    x.fail("b")
    shutil.rmtree(TOP / "b")
    old = (TOP / "backup/t/input/outages.csv").rename(TOP / "outages.csv")
    (folder := x.folder("b") / "input").mkdir(parents=True)
    if CONTROL:
        shutil.copy(old, folder)
    shutil.copytree(TOP / "backup", TOP / "b", copy_function=shutil.copy, dirs_exist_ok=True)
    if not CONTROL:
        time.sleep(3)
        shutil.copy(old, folder)
    time.sleep(1)
    x.boot("b")
    time.sleep(8)
    x.read()
    for who in "ab":
        say(
            who,
            "holds",
            repr(x.held(who, "outages.csv")),
            x.complaints(who),
            list(x.status(who)["warnings"]),
        )
    x.fail("a")
    x.wait_followed("b")
    x.read()
    holds, line = x.judge("b", 0)
    return holds and x.loading() < 1.001, line


main(check)
