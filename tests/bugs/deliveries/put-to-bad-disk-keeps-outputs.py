"""docs/area.md: "While `folder` can't be read, or hangs for over 10 s, the area has no summary and no outputs", and rows that new
input makes wrong are withdrawn within 3 s.

A feed PUTs a forecast under which the running outputs load the line to 172%, and sends it again after each 503.
The area's syncs hang, or with --full its disk is full. The outputs stand all the same. With --control the disk is sound.
It needs cc, or with --full the right to mount.
"""

import shutil
import sys
import threading
import time

from harness import CONTROL, TOP, iso, main, mounts, until
from harness.one_area import Site
from harness.plant import battery
from harness.shims import slow_disk

IS_FULL = "--full" in sys.argv


def prepare(x):
    if not IS_FULL:
        return slow_disk(x, "area", 0)
    shutil.move(TOP / "area", TOP / "moved")
    mounts.small_disk(TOP / "area", "40m")
    shutil.copytree(TOP / "moved", TOP / "area", dirs_exist_ok=True)
    (TOP / "area/log").symlink_to(TOP / "area-log")


def check():
    x, answers = Site([battery("a", 2, 2, 1.5)], load={0: 3.0}, prepare=prepare), []
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    x.wait_for_summary()
    x.expect("the outputs", lambda: x.orders(0))
    if not CONTROL:
        mounts.fill(TOP / "area") if IS_FULL else slow_disk(x, "area", 100_000)
    x.load[0] = 4.5  # More than the line and the battery together can carry.
    text = "time,factory,sun,half\n" + "".join(
        f"{iso(x.at(n))},{x.load.get(n, 1)},0,0.5\n" for n in range(-2, 130)
    )

    def feed():
        while len(answers) < 30 and 200 not in answers:
            answers.append(x.put("area", "profiles@900.csv", text, 60)[0])
            time.sleep(2)

    began, loading = time.monotonic(), x.loading()
    threading.Thread(target=feed, daemon=True).start()
    has_gone = until(lambda: not x.orders(0), 45)
    took = time.monotonic() - began
    return bool(has_gone) and took < 15, (
        f"outputs that load the line to {loading:.0%} {'stood for' if has_gone else 'still stand after'} {took:.1f} s."
        f" The feed got {sorted(set(answers), key=str)}. /health: {x.health('area')}. The summary is current: {x.has_summary('t')}"
    )


main(check)
