"""The log says that no store has a sound copy of a move. A replica that was down still has all of it,
and erases it within seconds of its return.

--control: the store loses nothing.
"""

import time

from harness.old_history import Bucket, alarms, lost_schedules, play, set_stores
from harness.script import CONTROL, main, say
from harness.study import Study
from harness.waiting import expect


def check():
    bucket = Bucket()
    study = Study(2, prepare=lambda it: set_stores(it, [bucket], more="audit_days = 0.0001"))
    play(study, 8)
    study.caught_up()
    study.stop(3)
    study.members, before = [1, 2], set(bucket.objects)
    play(study, 3)
    time.sleep(5)  # For the others to clear what has moved.
    if not CONTROL:
        new = [it for it in bucket.objects if it.startswith("bundles/") and it not in before]
        del bucket.objects[new[1]]
        expect("the alarm", lambda: any("no store has a sound" in it for it in alarms(study)), 40)
    unreadable = lost_schedules(study)

    def held():
        packs = b"".join(it.read_bytes() for it in study.state(3).rglob("*.pack"))
        return [it for it in unreadable if study.schedules[it] in packs]

    assert held() == unreadable and (CONTROL or unreadable)
    say(f"{alarms(study)}: only replica 3 has the schedules of cycles {unreadable}")
    study.members = [1, 2, 3]
    study.start(3)
    study.caught_up()
    time.sleep(10)
    lost = [it for it in lost_schedules(study) if it not in held()]
    return (
        not lost,
        f"10 s after its return, the schedules of cycles {lost} are on no disk and in no store",
    )


main(check)
