"""Aims reads at a leader that has just been replaced, and at the follower that stayed with it. It finds nothing today."""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import Failed, calls, expect, main
from harness.hand import Hand
from harness.linked import Linked


def check():
    c = Linked(replicas=5, hands=1)
    pool, began, rounds, answered = ThreadPoolExecutor(40), time.monotonic(), 0, 0
    hand = Hand(c, "h00").start()

    def read(n, wait_ms=0):
        with suppress(Failed):
            return c.admin.at(
                n, "Watch", calls.WatchRequest(area="h00", after=2**60, wait_ms=wait_ms), 1.5
            ).status.last_version.number

    while time.monotonic() - began < 80:
        rounds += 1
        c.wait_healthy()
        leader, how = c.leader(), random.choice(["pause", "cut", "deaf", "late answers"])
        old = [leader, random.choice([n for n in c.members if n != leader])]
        new = [n for n in c.members if n not in old]
        request = hand.submission()
        # These leave confirmations and writes under way, which a later read must not lean on.
        if how == "late answers":
            c.links.set([(leader, n) for n in new], back=False)
        [pool.submit(read, n, random.choice([0, 300])) for n in old * 2]
        time.sleep(random.uniform(0, 0.01))
        c.links.mute(new, old) if how == "deaf" else c.links.cut(old, new)
        if how == "pause":
            c.send(leader, signal.SIGSTOP)
        expect("a write", lambda: hand.client.at(random.choice(new), "Submit", request, 0.25), 15)
        reads = [pool.submit(read, n) for n in old * 2]
        time.sleep(0.01)
        c.send(leader, signal.SIGCONT)
        c.links.set([(leader, n) for n in new], back=True)
        reads += [pool.submit(read, n) for n in old * 2]
        time.sleep(random.choice([0.01, 0.1]))
        c.links.heal()
        seen = [it for it in (future.result() for future in reads) if it is not None]
        answered += len(seen)
        if any(version < hand.version for version in seen):
            return (
                False,
                f"after '{how}', a read gave version {min(seen)} though {hand.version} had been acknowledged",
            )
    return (
        True,
        f"{answered} reads at a replaced leader's side, in {rounds} rounds, all saw the latest write",
    )


main(check)
