"""After a power cut, the unsynced list of a cycle's uploads holds the block of an earlier, deleted list."""

import time

from lib import CONTROL, Cluster, Stuck, main, say


def the_list(cluster, n, cycle):
    found = list((cluster.state(n) / "uploads").glob(f"{cycle}@*"))
    if not found:
        raise Stuck(f"replica {n} has no list for cycle {cycle}")
    return found[0]


def check():
    cluster = Cluster(replicas=3, areas=4)
    cluster.submit_all(each=2, size=20_000)
    cluster.gate()
    time.sleep(1)
    old = {n: the_list(cluster, n, 1).read_bytes() for n in cluster.members}
    for _ in range(
        2
    ):  # Cycle 1's list is deleted when cycle 2 ends, and its block is free for cycle 4's.
        cluster.submit_all(each=2, size=20_000)
        cluster.gate()
    cluster.submit_all(each=2, size=20_000)
    time.sleep(1)
    cluster.stop_all()
    for n in cluster.members:
        path = the_list(cluster, n, 4)
        size = path.stat().st_size
        path.write_bytes(bytes(size) if CONTROL else old[n][:size])
    cluster.start(*cluster.members)
    cluster.caught_up()
    if before := cluster.unreadable():
        raise Stuck(f"{len(before)} payloads were unreadable before any removal")
    say("after the restart, everything can be read")
    for _ in range(2):
        cluster.gate()
    time.sleep(3)
    bad = cluster.unreadable()
    if bad:
        return (
            False,
            f"the replicas erased {len(bad)} acknowledged payloads of cycle 1 ({next(iter(bad.values()))})",
        )
    return True, "everything acknowledged can be read"


main(check)
