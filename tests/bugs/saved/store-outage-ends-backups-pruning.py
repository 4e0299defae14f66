"""docs/operations.md: a backup removes old history once it has read that from each store.

One backup, more than `keep_cycles` after the last, runs while the store is down. Later ones never prune again.
--control: the store is up.
"""

import time

from harness import CONTROL, TOP, main
from harness.old_history import Bucket, play, set_stores
from harness.study import Study


def check():
    bucket = Bucket()
    x = Study(2, prepare=lambda it: set_stores(it, [bucket]))
    for is_down in False, not CONTROL, False:
        play(x, 8)
        time.sleep(4)  # For the replicas to clear what has moved.
        bucket.is_down = is_down
        x.run("admin", "back-up", x.state(1), "backup")
        bucket.is_down = False
    packs = b"".join(it.read_bytes() for it in (TOP / "backup").rglob("*.pack"))
    stale = [it for it in range(1, 18) if x.schedules[it] in packs]
    logs = sorted(it.name for it in (TOP / "backup").glob("*.log"))
    return not stale, f"the backup has {logs}, and the moved schedules of cycles {stale}"


main(check)
