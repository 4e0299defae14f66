"""A new store's volume is exchanged while it is being filled. The filling carries on from where it was,
every alarm ends, and removing the old store, as the manual then allows, loses acknowledged history.

--control: the volume is exchanged just after the filling.
"""

import time

from harness.old_history import (
    Bucket,
    Folder,
    alarms,
    lost_schedules,
    play,
    restart_in_turn,
    set_stores,
)
from harness.script import CONTROL, TOP, main, say
from harness.study import Study
from harness.waiting import expect


def check():
    old, new = Bucket(), Folder("nas/flexgate")
    study = Study(2, prepare=lambda it: set_stores(it, [old]))
    play(study, 24)
    moves = sum(it.startswith("manifests/") for it in old.objects)
    old.delay_s = 0.3  # So that the filling takes 20 s, where a real one takes hours or days.
    set_stores(study, [old, new])
    restart_in_turn(study)

    filled = lambda: sum(it.startswith("whole/") for it in new.keys())  # noqa: SIM118
    expect("the filling", lambda: filled() >= (moves if CONTROL else moves // 2), 90)
    time.sleep(0.15)
    Folder("other-volume/flexgate")
    (TOP / "nas").rename(TOP / "first-volume")
    (TOP / "other-volume").rename(TOP / "nas")

    time.sleep(12)
    is_calm = lambda: all("which were mended" in it for it in alarms(study))
    expect("the new store's alarm to end", is_calm, 90)
    old.delay_s = 0
    restart_in_turn(study)  # It ends "which were mended", as a day's wait would.
    time.sleep(12)
    expect("every alarm to end", lambda: not alarms(study), 60)
    missing = {it for it in old.objects if not it.startswith("whole/")} - new.keys()
    say(study.flexgate("status").stdout)

    set_stores(study, [new])
    restart_in_turn(study)
    lost = lost_schedules(study)
    return not lost, (
        f"with no alarm left, the new store lacked {len(missing)} objects. Without the old one,"
        f" {len(lost)} of {len(study.schedules)} published schedules are lost"
    )


main(check)
