"""docs/history.md: only what is older than `keep_cycles` needs an object store to answer.

The object store falls silent, and sixteen viewers go on asking for old schedules, each within its four searches at a replica.
Another then asks for the latest schedule, with the project's Python client. With --control the store answers.
"""

import threading
import time
from contextlib import suppress

from harness import CLEANUP, CONTROL, TOP, Client, Failed, RegistryError, calls, main
from harness.api import Caller
from harness.old_history import Bucket, play, restart_in_turn, set_stores
from harness.study import Study

VIEWERS = 16


def check():
    c, bucket = Study(1), Bucket()
    set_stores(c, [bucket])
    restart_in_turn(c)
    play(c, 20)
    old = calls.ReadScheduleRequest(cycle=1)

    def needs_store(replica):
        before = len(bucket.calls)
        return c.direct.at(replica, "ReadSchedule", old) and any(
            it[2].startswith("bundles") for it in bucket.calls[before:]
        )

    for n in c.members:
        c.expect(f"replica {n} to clear cycle 1", lambda: needs_store(n))
    for n in range(VIEWERS + 1):
        c.issue(f"viewer-{n}", f"viewer:{n}")
    bucket.delay_s, is_over = 0 if CONTROL else 600, threading.Event()

    def keep_asking(viewer, replica):
        while not is_over.wait(0.5):
            with suppress(Failed, ValueError):
                viewer.at(replica, "ReadSchedule", old, 60)

    for viewer in [Caller(c, f"viewer-{n}") for n in range(VIEWERS)]:
        for replica in c.members * 4:
            threading.Thread(target=keep_asking, args=(viewer, replica), daemon=True).start()
    time.sleep(4)
    (TOP / "viewer.toml").write_text(c.registry_table(f"viewer-{VIEWERS}/keys"))
    client, began = CLEANUP.enter_context(Client(TOP / "viewer.toml", 15)), time.monotonic()
    try:
        client.call(
            "ReadSchedule", calls.ReadScheduleRequest(cycle=max(c.schedules)), calls.Encoded
        )
        return True, f"the latest schedule came in {time.monotonic() - began:.1f} s"
    except RegistryError as error:
        return (
            False,
            f"after {time.monotonic() - began:.0f} s at all three replicas, the latest schedule got: {error}",
        )
    finally:
        is_over.set()


main(check)
