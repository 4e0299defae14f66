"""docs/pool.md: "A handover leaves no gap in an area's outputs." The known issues except only a feed "faster than the link carries it".

Two machines are 100 ms apart. A feed takes one of two batteries out in turn. It waits for each list's 200, and then for
about a second more, so the link keeps up with ease. The area is moved to and fro, and the stream must always have rows.
With --control the lists name no battery, so they change no rows.
"""

import itertools
import random
import threading
import time

from harness import CONTROL, Stuck, main, say
from harness.line_pool import LinePool
from harness.pooled import LinkedPool, put

MOVES, revisions = 10, itertools.count(5000)


class Linked(LinePool):
    list_machines = LinkedPool.list_machines


def check():
    x = Linked(2, {0: 3.0}, lambda x: x.list_machines(*x.machines))
    x.links.set([("m1", "m2"), ("m2", "m1")], delay=0.1)
    follower, moves = x.follower, 0
    for _ in range(MOVES):
        x.settle()
        time.sleep(7)  # A takeover counts as a change of rows, for 5 s.
        old, new = x.own()["active"], x.own()["standby"]
        runs = lambda: follower.writers["t", follower.highest["t"]]
        is_over, blind_s = threading.Event(), [0]

        def feed():
            for n in revisions:
                text = "id\n" + ("\n" * (n % 2) if CONTROL else "xy"[n % 2] + "\n")
                while put(x, old, "t", f"outages@{n}.csv", text)[0] != 200:
                    time.sleep(0.1)
                if is_over.wait(random.uniform(0.5, 1.5)) or runs() == new:
                    return

        def watch():
            while not is_over.is_set():
                began = time.monotonic()
                time.sleep(0.01)
                if runs() == new and not x.told():
                    blind_s[0] += time.monotonic() - began

        threads = [threading.Thread(target=it, daemon=True) for it in (feed, watch)]
        for it in threads:
            it.start()
        time.sleep(1 + random.random())
        x.pool(old, "move", "t", new, check=False)
        time.sleep(1)
        is_over.set()
        for it in threads:
            it.join()
        moves += runs() == new
        say(f"{old} to {runs()}: {blind_s[0]:.2f} s with no rows")
        if blind_s[0] > 0.2:
            return (
                False,
                f"in move {moves} the successor gave no rows for {blind_s[0]:.2f} s, and the line was at 150%",
            )
    if not moves:
        raise Stuck("it never moved")
    return True, f"{moves} moves left no gap"


main(check)
