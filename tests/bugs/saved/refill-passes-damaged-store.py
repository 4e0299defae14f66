"""A store that has lost many objects, the newest marker among them, is declared whole after only its
last moves were mended. When the other store is then replaced, acknowledged history is lost.

--control: the store loses the same objects, and every other marker too.
"""

import time

from harness.api import Failed, calls
from harness.old_history import Folder, alarms, play, restart_in_turn, set_stores
from harness.script import CONTROL, main, say
from harness.study import Study
from harness.waiting import expect


def await_calm(study):
    """Until, for 12 s, no alarm tells the administrator to keep a store. "Mended" only lasts a day."""
    calm_since = time.monotonic()

    def is_calm():
        nonlocal calm_since
        if any("is unwell" in it or "yet to be checked" in it for it in alarms(study)):
            calm_since = time.monotonic()
        return time.monotonic() - calm_since > 12

    expect("the alarms to end", is_calm, 90)


def check():
    first, second = Folder("first"), Folder("second")
    study = Study(2, prepare=lambda it: set_stores(it, [first, second]))
    play(study, 20)

    # It loses every other object of each kind, as if one of its two disks had gone.
    for kind in "bundles", "index", "manifests", "whole":
        files = [it for it in (second.path / kind).rglob("*") if it.is_file()]
        files.sort(key=lambda it: -it.stat().st_mtime_ns)
        for file in files if CONTROL and kind == "whole" else files[::2]:
            file.unlink()
    needed = {it for it in first.keys() if not it.startswith("whole/")}  # noqa: SIM118
    lost = needed - second.keys()
    expect("the damage to be noticed", lambda: any("mended" in it for it in alarms(study)), 40)
    await_calm(study)
    play(study, 2)
    said, missing = alarms(study), needed - second.keys()
    say(f"it lost {len(lost)} of {len(needed)} objects, and still lacks {len(missing)}:", said)

    first.path.rename(first.path.with_name("gone"))  # At once, since the replicas refill it.
    set_stores(study, [Folder("third"), second])
    restart_in_turn(study)
    await_calm(study)
    gone = []
    for cycle, payload in study.schedules.items():
        try:
            got = study.admin.call("ReadSchedule", calls.ReadScheduleRequest(cycle=cycle), 0.3)
            assert got.payload == payload
        except Failed:
            gone.append(cycle)
    say(alarms(study))
    return not (missing or gone), (
        f"the store lost {len(lost)} objects, and lacked {len(missing)} once it passed for whole. After"
        f" the other was replaced, {len(gone)} of {len(study.schedules)} published schedules are lost: {gone}"
    )


main(check)
