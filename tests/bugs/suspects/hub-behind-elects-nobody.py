"""Five replicas. One misses a few entries behind a cut. Then the leader dies, and the other three lose each other.

Only pairs of replicas are cut, and that one is in touch with a majority. --control lets it miss nothing.
"""

from links import *


def check(top, cleanup, control):
    c = Cluster(top, cleanup, replicas=5, hands=1)
    c.wait_healthy()
    leader = c.leader()
    hub, *others = (n for n in c.members if n != leader)
    write = lambda at, note: c.admin.at(
        at, "SetStanding", C.SetStandingRequest(area="h00", standing=R.STANDING_HELD, note=note), 2
    )
    if not control:
        c.links.cut([hub], [leader])
    for n in range(3):
        write(leader, f"entry {n}")
    time.sleep(0.3)
    # The leader dies, and the three that are left lose each other.
    for a in others:
        c.links.cut([a], [b for b in others if b != a])
    c.kill(leader)
    c.links.set([(leader, hub), (hub, leader)], reset=True)
    began = time.monotonic()
    if until(lambda: write(hub, "after") is not None, 30, 0.2):
        return True, f"a write was saved after {time.monotonic() - began:.1f} s"
    for n in (hub, *others):
        health = c.health(n)
        print(
            f"replica {n}: serving={health.serving} leader={health.leader} term={health.term} log={health.last_log_index}"
        )
    return (
        False,
        f"no write in 30 s, though four of five replicas run and replica {hub} is in touch with all of them",
    )


run_check(check)
