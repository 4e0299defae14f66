"""A lone store is put back from its own backup, which lacks only the last move. All earlier history is
then unreadable too, though the store has it whole, and nothing ever moves again.

--control: the store's backup has the last move too.
"""

import time

from harness.old_history import (
    Bucket,
    alarms,
    horizon,
    lost_schedules,
    play,
    restart_in_turn,
    set_stores,
)
from harness.script import CONTROL, main, say
from harness.study import Study
from harness.waiting import until


def check():
    bucket = Bucket()
    study = Study(2, prepare=lambda it: set_stores(it, [bucket]))
    play(study, 20)
    backup, covered = dict(bucket.objects), horizon(study)
    play(study, 1)
    time.sleep(5)  # For the replicas to clear what has moved.
    bucket.objects = dict(bucket.objects) if CONTROL else backup
    restart_in_turn(study)
    before = horizon(study)
    play(study, 6, keep=1000)
    moves_on = until(lambda: horizon(study) > before, 45)
    hidden = [it for it in lost_schedules(study) if it < covered]
    say(alarms(study))
    return not hidden, (
        f"of the {covered - 1} cycles that the store has whole, {len(hidden)} can't be read."
        f" The horizon {'moves on' if moves_on else 'has stopped'}"
    )


main(check)
