"""A follower restarts while it can't reach the other follower, so it waits. It is told to join.

The leader and the other follower are a working majority all along. Do they stay one?
In the control no order is given, and the cut simply heals.
"""

import time

from lib import CONTROL, Exchange, main, say, until


def trial():
    x = Exchange(linked=True)
    x.go_live()
    x.cycle()
    x.healthy(1, 2, 3)
    leader = x.leader(1, 2, 3)
    starter, other = (n for n in (1, 2, 3) if n != leader)
    cut = [x.links[starter, other], x.links[other, starter]]
    for link in cut:
        link.cut = True
    x.stop(f"r{starter}")
    x.start(f"r{starter}")
    time.sleep(2)
    cycle, _ = x.cycle()
    say(
        f"replica {x.leader(leader, other)} leads, {starter} waits, and cycle {cycle} has been published"
    )
    if not CONTROL:
        x.run(
            "admin",
            "force-join",
            x.address(starter),
            "--note",
            "it can't reach site B",
            quiet=False,
        )
    time.sleep(2)
    for link in cut:
        link.reset()
        link.cut = False
    say("the cut has healed")
    began = time.monotonic()
    works = until(
        lambda: x.run("admin", "hold", "a002", "--note", "a probe", "--timeout", 5)[0] == 0, 45
    )
    took = time.monotonic() - began
    x.run("status", "--timeout", 3, quiet=False)
    for n in (1, 2, 3):
        health = x.ping(n)
        say(f"replica {n}: term {health.term}, leader {health.leader}, /health {x.http(n)}")
    if works:
        return True, f"the cluster took a write {took:.1f} s after the cut had healed"
    return (
        False,
        "45 s after the cut healed, with all three replicas running intact, no write succeeds",
    )


main(trial)
