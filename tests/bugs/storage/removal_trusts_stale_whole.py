"""Five replicas are shrunk to three just after a cut has healed. Then one disk of the three is lost."""

import shutil
import time

from lib import CONTROL, Cluster, Stuck, main, say, until


def check():
    cluster = Cluster(replicas=5, areas=8, proxied=True)
    between = [link for (a, b), link in cluster.links.items() if (a > 3) != (b > 3)]
    cluster.submit_all(each=1)
    cluster.caught_up()
    for link in between:  # Replicas 4 and 5 are at another site.
        link.cut = not CONTROL
    cluster.submit_all(each=20, size=400_000, at=[1, 2, 3])
    cluster.gate(at=[1, 2, 3])
    time.sleep(3)
    for link in between:
        link.cut, link.rate = False, 1e6
    until(
        lambda: (
            min(cluster.ping(n).committed_index for n in (4, 5)) >= cluster.ping(1).committed_index
        ),
        30,
    )
    time.sleep(2)

    cluster.point_admin([3, 4, 5])
    for n in (1, 2):
        # The command refuses unless a majority of those that stay "holds every payload". So it is repeated.
        removed = lambda: cluster.attempt("admin", "remove-replica", n).returncode == 0
        if not until(removed, 15, 1):
            for link in between:  # It has held out for long enough, so let the copy finish.
                link.rate = None
            if not until(removed, 60, 1):
                raise Stuck(f"replica {n} could not be removed")
        lacks = {m: len(cluster.lacking(m)) for m in (3, 4, 5)}
        say(
            f"removed replica {n}; of {len(cluster.acknowledged)} summaries, those that stay lack {lacks}"
        )
        cluster.stop(n)
        shutil.rmtree(cluster.state(n))

    cluster.stop(3)
    shutil.rmtree(cluster.state(3))
    for link in between:
        link.rate = None
    cluster.start(3)
    if not until(lambda: all(cluster.ping(n).serving for n in (3, 4, 5)), 40):
        raise Stuck("the three replicas don't serve")
    time.sleep(2)
    bad = cluster.unreadable()
    if bad:
        total = len(cluster.acknowledged) + len(cluster.schedules)
        return (
            False,
            f"{len(bad)} of {total} acknowledged payloads are gone after one lost disk ({next(iter(bad.values()))})",
        )
    return True, "everything acknowledged can be read"


main(check)
