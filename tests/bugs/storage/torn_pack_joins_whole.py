"""One replica after another comes back with a torn or missing pack, and catches up in between."""

import os
import time

from lib import CONTROL, Cluster, main, say


def check():
    cluster = Cluster(replicas=3, areas=16)
    # Enough versions to fill one page of history, as 380 areas do in four cycles, and then a snapshot.
    for cycle in range(12):
        cluster.submit_all(each=40 if cycle < 3 else 1, size=2000)
        cluster.gate()
    time.sleep(2)
    cluster.caught_up()
    total, short = len(cluster.acknowledged), {}
    for n in (1, 2, 3):
        cluster.stop(n)
        if not CONTROL:
            pack = cluster.packs(n)[0]
            os.truncate(pack, pack.stat().st_size // 4)
        cluster.start(n)
        cluster.caught_up()
        time.sleep(5)
        cluster.caught_up()
        short[n] = len(cluster.lacking(n))
        say(
            f"replica {n}: /health 200, payloads_missing 0, and its disk lacks {short[n]} of {total} summaries"
        )
    bad = cluster.unreadable()
    if bad or any(short.values()):
        answer = next(iter(bad.values()), "")
        return (
            False,
            f"replicas were healthy while lacking {short}; {len(bad)} acknowledged payloads are gone ({answer})",
        )
    return True, f"each replica had all {total} summaries when it was healthy, and all can be read"


main(check)
