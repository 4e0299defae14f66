"""An area whose certificate is revoked withdraws its outputs, and the pool's stream must say so.

A control system follows `GET /events` as docs/pool.md says, and is connected all the time. The exit races the
stream, so 48 areas' certificates are revoked. The control stops the same areas by `pool stop`.
"""

import time

from harness import CONTROL, main
from harness.pooled import homes, rows_on_disk, running


def check():
    pool, follower = running(areas=48, buses="30-40")
    active = {it: homes(pool, it)[0] for it in pool.areas}
    for area in pool.areas:
        if CONTROL:
            pool.pool("m1", "stop", area)
        else:
            pool.flexgate("admin", "revoke", f"area:{area}", "--ca", "ca", "--note", "stolen")
    has_none = lambda: not any(rows_on_disk(machine, it) for it, machine in active.items())
    pool.expect("the files to be withdrawn", has_none)
    time.sleep(10)
    followed = {it: len(follower.rows[it]) for it in pool.areas if follower.rows[it]}
    return not followed, (
        f"10 s after all 48 areas had withdrawn their files, the stream's reader still "
        f"followed the rows of {len(followed)}: {followed}"
    )


main(check)
