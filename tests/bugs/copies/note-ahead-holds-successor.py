"""docs/pool.md: a handover leaves no gap in an area's outputs, and a move loses no document.

The machines are 300 ms apart, three lists come each second, and none is sent twice. The area is handed over four
times. The control has no feed.
"""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, main, until
from harness.pooled import LinkedPool, homes, in_force, put, running

AREA = "a001"


def check():
    pool, follower = running(machines=2, areas=1, kind=LinkedPool, buses="30")
    pool.links.set([("m1", "m2"), ("m2", "m1")], delay=0.3)
    is_over, answers = threading.Event(), {}
    text = lambda number: "id\n" + "\n" * number

    def feed():
        with ThreadPoolExecutor(64) as senders:
            for number in itertools.takewhile(lambda _: not is_over.wait(0.3), itertools.count(1)):
                name, machine = f"outages@{number}.csv", homes(pool, AREA)[0] or "m1"
                answers[number] = senders.submit(put, pool, machine, AREA, name, text(number))

    feeder = threading.Thread(target=(lambda: None) if CONTROL else feed, daemon=True)
    feeder.start()
    moved = 0
    while moved < 4:
        views = lambda: {homes(pool, AREA, it)[:2] for it in pool.machines}
        agreed = lambda: len(seen := views()) == 1 and all(own := seen.pop()) and own
        _, standby = pool.expect("the machines to agree", agreed)
        done = pool.pool(standby, "--patience=100", "move", AREA, standby, check=False)
        if done.returncode:
            break
        moved += 1
    is_over.set()
    feeder.join()
    last = max((n for n, it in answers.items() if it.result()[0] in (200, 202)), default=0)
    has_last = lambda: all(
        in_force(pool, it, AREA, "outages.csv") == text(last) for it in pool.machines
    )
    is_kept = CONTROL or bool(until(has_last, 60))
    return moved == 4 and not follower.gaps and is_kept, (
        f"it moved {moved} times, with {len(follower.gaps)} gaps; both copies have list {last}: {is_kept}; "
        f"{done.stderr}"
    )


main(check)
