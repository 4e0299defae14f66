"""docs/api.md: an operator has four searches at once at a replica, and further ones wait for a turn or are turned away.
docs/history.md: what has moved to an object store is still served.

The store takes 0.3 s for each call. Twelve of one operator's programs each ask one replica for ten old cycles' events,
and ask again after the pause that a refusal names. Searches that have begun are then thrown away midway, so almost none ends.
With --control there are four programs.
"""

import threading
import time
from collections import Counter

from harness import CONTROL, Failed, Stuck, calls, main
from harness.api import Caller
from harness.old_history import Bucket, play, restart_in_turn, set_stores
from harness.study import Study

AT_ONCE, PROGRAMS = 4, 4 if CONTROL else 12


def check():
    c, bucket = Study(1), Bucket()
    set_stores(c, [bucket])
    restart_in_turn(c)
    play(c, 16)
    c.issue("operator", "operator:op")
    operator = Caller(c, "operator")
    old = calls.ListEventsRequest(span=calls.Span(first_cycle=1, last_cycle=10, limit=10000))

    def search():
        return operator.at(1, "ListEvents", old, 60)

    def needs_store():
        before = len(bucket.calls)
        return search() and len(bucket.calls) - before >= 18

    c.expect("replica 1 to clear the old cycles", needs_store)
    bucket.delay_s, began = 0.3, time.monotonic()
    search()
    alone_s, counts, before = time.monotonic() - began, Counter(), len(bucket.calls)
    # Four at a time would answer twelve in three times as long as one takes.
    end = time.monotonic() + 5 * alone_s

    def program():
        while time.monotonic() < end:
            try:
                search()
                counts["answered"] += time.monotonic() < end
                return
            except Failed as failed:
                counts["refused" if "no room" in str(failed) else str(failed)] += 1
                time.sleep(1)

    threads = [threading.Thread(target=program) for _ in range(PROGRAMS)]
    [it.start() for it in threads]
    [it.join() for it in threads]
    if counts.keys() - {"answered", "refused"}:
        raise Stuck(str(counts))
    return counts["answered"] >= min(PROGRAMS, 2 * AT_ONCE), (
        f"one search takes {alone_s:.1f} s. In five times that, {counts['answered']} of {PROGRAMS} were answered,"
        f" after {counts['refused']} refusals and {len(bucket.calls) - before} calls to the store"
    )


main(check)
