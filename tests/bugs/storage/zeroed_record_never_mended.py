"""A zeroed sector on one disk after another, with a read of the damaged summary at that replica in between."""

import time

from lib import CONTROL, Cluster, describe, main, overwrite, say


def check():
    cluster = Cluster(replicas=3, areas=1)
    cluster.submit_all(each=1, size=20_000)
    payload = cluster.areas[0].submit(cluster.cycle(), size=20_000)
    key = ("a001", cluster.areas[0].counter)
    cluster.gate()
    time.sleep(2)
    cluster.caught_up()
    digest, unmended = cluster.versions()[key], []
    for n in (1, 2, 3):
        # 512 zeros over the record's head. The control puts them in the middle of the summary.
        overwrite(cluster, n, payload, before=-5000 if CONTROL else 52, length=512, fill=b"\0")
        for _ in range(3):
            (got,) = cluster.fetch([digest], at=[n])
            time.sleep(1)
        cluster.caught_up()
        if key in cluster.lacking(n):
            unmended.append(n)
        answer = "the summary" if got == payload else describe(got)
        say(
            f"replica {n} answers with {answer}, is healthy, and has {'no' if n in unmended else 'a'} good copy"
        )
    (got,) = cluster.fetch([digest])
    if unmended or got != payload:
        gone = "" if got == payload else f"; the acknowledged summary is gone ({describe(got)})"
        return False, f"reading mended no copy on replicas {unmended}{gone}"
    return True, "each read mended the damaged copy"


main(check)
