"""One disk after another is wiped under its running replica, which is then restarted and catches up."""

import shutil
import time

from lib import CONTROL, Cluster, calls, main, say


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
        if CONTROL:
            cluster.stop(n)
        for path in cluster.state(n).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        # Until someone restarts it, the timeline grows by a page, as it does in each cycle of 380 areas.
        for area in cluster.areas * 10:
            cluster.call(
                area.name, "Withdraw", calls.WithdrawRequest(stamp=area.stamp(), cause="x" * 1000)
            )
        time.sleep(2)
        if n in cluster.running:
            cluster.stop(n)
        cluster.start(n)
        cluster.caught_up()
        time.sleep(3)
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
