"""A store that loses its objects raises an alarm of damage (docs/history.md).

Each replica has the same share at a mount point of its own. The leader stops, and the share comes back empty.
With --control all use one path.
"""

import shutil
import time

from harness import CONTROL, TOP, main
from harness.old_history import Bucket, Folder, alarms, play, set_stores
from harness.study import Study
from harness.waiting import expect


def check():
    bucket, share = Bucket(), Folder("nas/flexgate")

    def prepare(it):
        for n in it.members:
            (TOP / f"mount-{n}").symlink_to(TOP / "nas")
            set_stores(
                it, [bucket, share if CONTROL else Folder(f"mount-{n}/flexgate")], replicas=[n]
            )

    study = Study(2, prepare=prepare)
    play(study, 8)
    leader = study.leader()
    study.stop_all()
    moved = set(filter(lambda it: it.startswith("bundles/"), share.keys()))
    shutil.rmtree(share.path)
    share.path.mkdir()
    study.start(*(it for it in study.members if it != leader))
    expect("the filling", lambda: moved and moved <= share.keys(), 90)
    study.start(leader)
    time.sleep(15)
    found = alarms(study)
    return any(
        "lost or damaged" in it for it in found
    ), f"it lost {len(moved)} bundles. Alarms: {found}"


main(check)
