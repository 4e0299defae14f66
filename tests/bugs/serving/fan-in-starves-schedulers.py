"""A storm of summaries arrives faster than a scheduler's link carries it. Nothing fails.

Each of two schedulers has a link of its own, which needs 15 s for the storm: 38 MB at 20 Mbit/s. With --full it is the
brief's fan-in on the link of docs/figures/many-machines.md: 300 MB at 100 Mbit/s, 24 s (that takes 2 minutes, and 1 GB of disk).
With --restart there is no storm: the summaries come one by one at a third of the link's rate, and then the schedulers restart.
--control has the same links and the same storm, but each scheduler's config lists one replica, so it can't move.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Stuck, calls, main, until
from harness.hand import Hand
from harness.narrow import Narrow

AREAS, KB, MBIT = (300, 1000, 100) if "--full" in sys.argv else (96, 400, 20)
NEEDED_S = AREAS * KB * 8 / 1000 / MBIT


def check():
    c = Narrow(hands=AREAS)
    for name in c.schedulers:
        c.start_far(name, MBIT, c.members[:1] if CONTROL else c.members)
    c.gate()  # The schedulers work.
    hands = [Hand(c, area).start() for area in c.hands]
    work = [(hand, hand.submission(pad_bytes=KB * 1000)) for hand in hands]
    if "--restart" in sys.argv:
        for hand, request in work:
            hand.client.call("Submit", request)
            time.sleep(3 * NEEDED_S / AREAS)
        for name in c.schedulers:
            c.stop(name)
            c.start_far(name, MBIT, c.members[:1] if CONTROL else c.members)
        work = []
    began = time.monotonic()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda it: it[0].client.call("Submit", it[1]), work))
    c.admin.call("Close", calls.CloseRequest(cycle=2))
    is_published = until(lambda: c.overview().cycle.number > 2, 3 * NEEDED_S, 0.5)
    carried = " and ".join(f"{c.carried_mb(it):.0f}" for it in c.schedulers)
    facts = f"{time.monotonic() - began:.0f} s after a backlog of {AREAS * KB / 1000:.0f} MB that needs {NEEDED_S:.0f} s; the links carried {carried} MB"
    if is_published:
        fallbacks = c.overview().last_ended.schedule.on_fallback
        return fallbacks == 0, f"published with {fallbacks} fallbacks, {facts}"
    if not all(map(c.is_healthy, c.members)) or any(
        it.poll() is not None for it in c.running.values()
    ):
        raise Stuck("a process has failed")
    # The next cycle has no summaries at all, so there is nothing to fetch for it.
    c.admin.call("Skip", calls.SkipRequest(cycle=2, advance=1, cause="no schedule came"))
    c.admin.call("Close", calls.CloseRequest(cycle=3))
    after = (
        "was published"
        if until(lambda: c.overview().cycle.number > 3, 8, 0.5)
        else "got none either in 8 s"
    )
    return False, f"no schedule {facts}. After a skip, a cycle with every area on fallback {after}"


main(check)
