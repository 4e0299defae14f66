"""Adding an object store by the manual raises no alarm of damage.

--control: it is listed from the start.
"""

import time

from harness import CONTROL, main
from harness.old_history import Bucket, Folder, alarms, play, set_stores
from harness.study import Study
from harness.waiting import expect


def check():
    old, new = Bucket(), Folder("nas/flexgate")
    study = Study(2, prepare=lambda it: set_stores(it, [old, new] if CONTROL else [old]))
    play(study, 8)
    study.stop_all()
    set_stores(study, [old, new])
    study.start(*study.members)
    moved = {it for it in list(old.objects) if it.startswith("bundles/")}
    assert moved
    expect("the filling", lambda: moved & new.keys(), 90)
    time.sleep(5)
    wrong = [it for it in alarms(study) if "lost or damaged" in it]
    return not wrong, f"alarms of damage: {wrong}"


main(check)
