"""A backup that exits 0 must restore all that the last one did, or `restore` must name the damage.

A backup holds some schedules. They move, and the store then loses them, so the backup has the last copies.
The usual backup runs again, and then it is restored. --control: it doesn't run again.
"""

import time

from harness import CONTROL, TOP, main, say
from harness.old_history import Folder, lost_schedules, play, set_stores
from harness.study import Study


def check():
    store = Folder("store")
    x = Study(2, prepare=lambda it: set_stores(it, [store]))
    play(x, 8)
    x.caught_up()
    x.flexgate("admin", "back-up", x.state(1), "backup")
    saved, before = dict(x.schedules), store.keys()
    play(x, 3)
    time.sleep(6)  # For the replicas to clear what has moved.
    for key in store.keys() - before:
        if key.startswith("bundles/"):
            (store.path / key).unlink()
    say("only the backup has the schedules of cycles", lost_schedules(x))
    code = None if CONTROL else x.run("admin", "back-up", x.state(1), "backup")[0]
    say(sorted(it.name for it in (TOP / "backup").glob("*.log")))
    x.stop_all()
    for n in x.members:
        x.wipe(n)
        restored, said = x.run("admin", "restore", "backup", x.state(n))
    x.start(*x.members)
    x.expect("the replicas", lambda: all(x.ping(n).serving for n in x.members))
    time.sleep(12)
    x.schedules = saved
    lost = lost_schedules(x)
    return not lost, (
        f"`back-up` exits {code}, `restore` {restored} (names damage: {'is lost' in said}),"
        f" and the restored cluster lacks the schedules of cycles {lost}"
    )


main(check)
