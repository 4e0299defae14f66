"""A later backup into the same folder, from a replica that is behind. Does the folder lose anything?

By default the second backup is of another replica, which has been cut off and still runs.
With --damaged-log it is of the same running replica, with one bit flipped in its raft.log.
"""

import sys

from lib import CONTROL, Exchange, main, say

DAMAGED = "--damaged-log" in sys.argv


def trial():
    x = Exchange(linked=True)
    x.go_live()
    x.cycle()
    log = x.top / "r1/state/raft.log"
    early = len(log.read_bytes().rstrip(b"\0")) - 20
    if not (CONTROL or DAMAGED):
        x.healthy(1, 2, 3)
        for link in x.links_of(3):
            link.cut = True
        x.point_admin([1, 2])
    for _ in range(3):
        x.cycle()
    x.healthy(1)
    published, versions = x.history(), x.versions("a001")
    x.must("admin", "back-up", "r1/state", "backup", quiet=False)
    if DAMAGED and not CONTROL:
        with log.open("r+b") as file:
            file.seek(early)
            byte = file.read(1)[0]
            file.seek(early)
            file.write(bytes([byte ^ 1]))
    code, _ = x.run(
        "admin", "back-up", "r1/state" if DAMAGED else "r3/state", "backup", quiet=False
    )

    x.stop_all()
    for link in x.links.values():
        link.reset()
        link.cut = False
    for n in (1, 2, 3):
        x.wipe(n)
        x.must("admin", "restore", "backup", f"r{n}/state")
        x.start(f"r{n}")
    x.healthy(1, 2, 3)
    x.point_admin([1, 2, 3])
    now = x.history()
    say(f"schedules before the first backup: {sorted(published)}; after the restore: {sorted(now)}")
    lost = [cycle for cycle in published if now.get(cycle) != published[cycle]]
    if not lost:
        return True, "the backup still holds every schedule that it held before"
    gone = len(versions.keys() - x.versions("a001").keys())
    return False, (
        f"the second back-up exited {code}, and the folder lost schedules {lost} "
        f"and {gone} versions of a001, all of which it had held"
    )


main(trial)
