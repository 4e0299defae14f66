"""docs/promises.md: a replica that is cut off, even from one process only, costs an election. Only without a majority is nothing saved.

Of three replicas, the leader loses its link to one follower, and its disk hangs. The two followers are sound and in touch with
each other, but nothing is saved or published for as long as that lasts. Once the leader is killed, they go on at once.
With --control its disk hangs with every link up, and then the link is cut with its disk mended.
"""

import itertools
import time

from harness import CONTROL, Stuck, calls, main, until
from harness.linked import Linked

PATIENCE_S = 30


def check():
    c = Linked(real=2, slow_disks=True)
    c.feed_for(c.first_start)
    c.start(*c.schedulers, *c.real)
    c.expect("summaries", lambda: all(map(c.has_summary, c.real)))
    c.gate()
    c.wait_healthy()

    def gate_ends():
        """It asks every replica in turn."""
        turns = itertools.cycle(c.members)

        def has_ended():
            n = next(turns)
            if c.admin.at(n, "WatchFleet", calls.WatchFleetRequest(), 2).cycle.number > cycle:
                return True
            c.admin.at(n, "Close", calls.CloseRequest(cycle=cycle), 2)

        return until(has_ended, PATIENCE_S)

    for hangs, is_cut in [(True, False), (False, True)] if CONTROL else [(True, True)]:
        c.wait_healthy()
        leader, cycle = c.leader(), c.cycle().number
        far, near = [n for n in c.members if n != leader]
        c.links.cut([leader], [far] * is_cut)
        c.slow_disk([leader], 99999 * hangs)
        began = time.monotonic()
        if not gate_ends():
            break
        c.links.heal()
        c.slow_disk([leader], 0)
    else:
        return True, f"the schedule came after {time.monotonic() - began:.1f} s"

    says = {n: (it.serving, it.leader) for n in c.members if (it := c.ping(n, 5)).id}
    c.stop(leader)
    began = time.monotonic()
    if not gate_ends():
        raise Stuck("the two followers can't go on by themselves")
    return False, (
        f"no schedule in {PATIENCE_S} s, with only replica {leader} at fault; each one's `serving` and leader were {says}. "
        f"It came {time.monotonic() - began:.1f} s after that replica was killed"
    )


main(check)
