"""docs/history.md: a newly listed store "is filled, and then read from end to end", and the old one may go once
no replica says "is unwell" or "have yet to be checked".

The administrator first copies the old store to the new one, to spare the replicas the work. That copy misses some
bundles, but has the small files of `whole/`. --control: it misses `whole/` too.
"""

import shutil
import time

from harness import CONTROL, main, say
from harness.old_history import Folder, alarms, lost_schedules, play, restart_in_turn, set_stores
from harness.study import Study


def check():
    old, new = Folder("old"), Folder("new")
    x = Study(2, prepare=lambda it: set_stores(it, [old]))
    play(x, 12)
    time.sleep(6)  # For the replicas to clear what has moved.
    missed = [it for it in sorted(old.keys()) if it.startswith("bundles/")][::2]
    for key in old.keys() - set(missed):
        if not (CONTROL and key.startswith("whole/")):
            (new.path / key).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(old.path / key, new.path / key)

    set_stores(x, [old, new])
    restart_in_turn(x)
    play(x, 3)
    calm, heard = time.time(), set()
    while time.time() - calm < 25:
        heard.update(said := alarms(x))
        if any("is unwell" in it or "yet to be checked" in it for it in said):
            calm = time.time()
        time.sleep(0.3)
    lacking = set(missed) - new.keys()
    say(f"alarms: {heard or 'none'}; the new store lacks {len(lacking)} bundles")
    set_stores(x, [new])
    restart_in_turn(x)
    shutil.rmtree(old.path)
    lost = lost_schedules(x)
    return not lost, f"with the old store removed by the manual, the lost schedules are {lost}"


main(check)
