"""Some cycles after a restore there is a power cut, and one replica of five comes back on the disk
that it had before the restore. In the control its disk is rolled back only to just after the restore.
"""

import shutil
import signal

from lib import CONTROL, Exchange, expect, main, say

ALL = (1, 2, 3, 4, 5)


def trial():
    x = Exchange(replicas=5)
    x.go_live()
    x.cycle()
    x.healthy(*ALL)
    x.must("admin", "back-up", "r1/state", "backup", quiet=False)
    for n in ALL * 2:  # Life goes on after the backup: two rolling restarts, and a cycle.
        x.stop(f"r{n}")
        x.start(f"r{n}")
        x.healthy(n)
    x.cycle()
    say("before the restore: term", x.ping(1).term)

    # docs/operations.md, "Backing up and restoring".
    x.stop_all()
    for n in ALL:
        (x.top / f"r{n}/state").rename(x.top / f"r{n}/lost")
        x.must("admin", "restore", "backup", f"r{n}/state")
    x.start(*(f"r{n}" for n in ALL))
    x.healthy(*ALL)
    for area in x.areas:
        for folder in ("state", "archive"):
            shutil.rmtree(x.top / area / folder)
    x.go_live()
    x.cycle()
    shutil.copytree(x.top / "r5/state", x.top / "r5/recent")
    for _ in range(3):
        x.cycle()
    published, versions = x.history(), x.versions("a001")
    say(
        "after the restore: term",
        x.ping(1).term,
        {cycle: it[:8] for cycle, it in published.items()},
    )

    x.stop_all(signal.SIGKILL)
    x.wipe(5)
    (x.top / ("r5/recent" if CONTROL else "r5/lost")).rename(x.top / "r5/state")
    x.start(*(f"r{n}" for n in ALL))
    x.healthy(1, 2, 3, 4)
    now, kept = expect("the history", x.history), x.versions("a001")
    say("after the power cut: term", x.ping(1).term, {cycle: it[:8] for cycle, it in now.items()})
    lost = [cycle for cycle in published if cycle not in now]
    changed = [cycle for cycle in published if now.get(cycle, published[cycle]) != published[cycle]]
    gone = [number for number in versions if kept.get(number) != versions[number]]
    if lost or changed or gone:
        return False, (
            f"one old disk of five removed published schedules {lost}, changed {changed}, "
            f"and lost or replaced acknowledged versions {gone} of a001"
        )
    return True, "nothing published since the restore has changed"


main(trial)
