"""A variant of old-backup-outranks-newer-inputs: the restore comes over a network, at 50 ms a file.

The stopped standby's whole folder is restored by a copy that keeps no dates, as `scp -r` or `rsync -r`.
It must take the active copy's newer list, and use it after a takeover. With `--control` the copy takes no time.
With `--stalled` it is quick, but stalls for 3 s before the list, which its control copies first.
With `--started-twice` it takes no time, but the standby first starts with its network down, and then again, as by the
reboot that docs/standby.md asks for. Its control leaves out the first start.
"""

import shutil
import sys
import time

from harness import CONTROL, TOP, main, say
from harness.pair import Pair
from harness.plant import battery

TWICE = "--started-twice" in sys.argv


def restore_slowly():
    for old in [TOP / "backup", *sorted((TOP / "backup").rglob("*"))]:
        new = TOP / "b" / old.relative_to(TOP / "backup")
        new.mkdir() if old.is_dir() else shutil.copy(old, new)
        if old.parent.name == "kept" and not CONTROL:
            time.sleep(0.05)


def restore_quickly(stalls):
    old = next(TOP.glob("backup/t/input/kept/*_outages.csv"))
    old = old.rename(TOP / old.name)
    (folder := TOP / "b/t/input/kept").mkdir(parents=True)
    if not stalls:
        shutil.copy(old, folder)
    shutil.copytree(TOP / "backup", TOP / "b", copy_function=shutil.copy, dirs_exist_ok=True)
    if stalls:
        time.sleep(3)
        shutil.copy(old, folder)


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
    if TWICE or "--stalled" in sys.argv:
        restore_quickly(stalls=not (TWICE or CONTROL))
    else:
        restore_slowly()
    time.sleep(1)
    if TWICE and not CONTROL:
        x.links.cut(["b"], ["a", 1, 2, 3])
        x.boot("b")
        time.sleep(3)
        x.fail("b")
        x.links.heal(reset=True)
    x.boot("b")
    if TWICE:
        x.wait_in_step("b")
    else:
        time.sleep(8)
    x.read()
    time.sleep(3 if TWICE else 0)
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
    return x.serves("b", 0)


main(check)
