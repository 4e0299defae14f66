"""Every disk is rolled back. `back-up` rightly refuses to replace the longer history, but only until
the horizon passes the backup's last cycle. Then it exits 0, and erases the only copy of that history.

--control: the replicas have no object stores.
"""

import shutil
import subprocess
import time

from harness.old_history import Folder, play, set_stores
from harness.script import CONTROL, TOP, main, say
from harness.study import Study


def check():
    stores, keep = [Folder("first"), Folder("second")], 1000 if CONTROL else 4
    study = Study(2, prepare=None if CONTROL else lambda it: set_stores(it, stores))
    play(study, 8, keep)
    study.caught_up()
    study.stop_all()
    for n in study.members:
        subprocess.run(["cp", "-a", study.state(n), TOP / f"snapshot-{n}"], check=True)
    study.start(*study.members)
    study.caught_up()
    play(study, 3, keep)
    study.caught_up()
    study.flexgate("admin", "back-up", study.state(1), "backup")
    only_there = {cycle: study.schedules[cycle] for cycle in (9, 10, 11)}

    def kept():
        packs = b"".join(it.read_bytes() for it in (TOP / "backup").rglob("*.pack"))
        return [cycle for cycle, payload in only_there.items() if payload in packs]

    study.stop_all()
    for n in study.members:
        shutil.rmtree(study.state(n))
        (TOP / f"snapshot-{n}").rename(study.state(n))
    study.start(*study.members)
    study.caught_up()
    assert study.cycle().number == 9 and kept() == [9, 10, 11]

    play(study, 5, keep)
    study.caught_up()
    early, _ = study.run("admin", "back-up", study.state(1), "backup")
    play(study, 6, keep)
    study.caught_up()
    time.sleep(4)  # For the replica to clear what has moved.
    late, _ = study.run("admin", "back-up", study.state(1), "backup")
    logs = sorted(it.name for it in (TOP / "backup").glob("*.log"))
    say(logs)
    is_logged = late != 0 or any(it.startswith("overwritten") for it in logs)
    return is_logged and len(kept()) == 3, (
        f"after the rollback, `back-up` exited {early} at cycle 14 and {late} at cycle 20. The backup has"
        f" the logs {logs}, and {len(kept())} of the 3 schedules that only it held"
    )


main(check)
