"""One disk has a zeroed sector, and the only other copy is on a paused replica. Does the registry deny the summary?"""

import signal
import time

from lib import CODE, CONTROL, Cluster, describe, main, overwrite


def check():
    cluster = Cluster(replicas=3, areas=1, proxied=True)
    cluster.submit_all(each=1, size=20_000)
    cluster.caught_up()
    around_3 = [link for ends, link in cluster.links.items() if 3 in ends]
    for link in around_3:
        link.cut = True
    payload = cluster.areas[0].submit(cluster.cycle(at=[1, 2]), size=20_000, at=[1, 2])
    digest = cluster.versions(at=[1, 2])["a001", cluster.areas[0].counter]
    time.sleep(1)
    overwrite(cluster, 1, payload, before=-5000 if CONTROL else 52, length=512, fill=b"\0")
    cluster.running[2].send_signal(signal.SIGSTOP)
    for link in around_3:
        link.cut = False
    cluster.cycle(at=[1, 3])  # Replicas 1 and 3 serve.
    (got,) = cluster.fetch([digest], at=[1, 3], patience_s=15)
    cluster.running[2].send_signal(signal.SIGCONT)
    time.sleep(2)
    (later,) = cluster.fetch([digest], patience_s=20)
    if (got != payload and got.code() == CODE.NOT_FOUND) or later != payload:
        after = "it was there again" if later == payload else describe(later)
        return (
            False,
            f"an acknowledged summary got `{describe(got)}`; once replica 2 resumed, {after}",
        )
    return True, f"it was not denied ({'read' if got == payload else describe(got)})"


main(check)
