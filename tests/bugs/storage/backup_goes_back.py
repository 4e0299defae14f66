"""A backup of a running replica whose raft.log has one flipped bit replaces a good backup with an older state.

With --lagging there is no damage: the second backup is of a replica that is cut off.
"""

import shutil
import sys
import time

from lib import CONTROL, Cluster, main, say


def check():
    lagging = "--lagging" in sys.argv
    cluster = Cluster(replicas=3, areas=2, proxied=True)
    around_3 = [link for ends, link in cluster.links.items() if 3 in ends]
    cluster.submit_all(each=1, size=2000)
    cluster.caught_up()
    log = cluster.state(1) / "raft.log"
    early = len(log.read_bytes().rstrip(b"\0"))
    for link in around_3:
        link.cut = lagging and not CONTROL
    for _ in range(4):
        cluster.submit_all(each=3, size=2000, at=[1, 2])
        cluster.gate(at=[1, 2])
    time.sleep(1)
    cluster.caught_up(1, 2)
    say("first backup:", cluster.flexgate("admin", "back-up", cluster.state(1), "backup").strip())
    if not CONTROL and not lagging:
        with log.open("r+b") as file:
            file.seek(early + 30)
            byte = file.read(1)[0]
            file.seek(early + 30)
            file.write(bytes([byte ^ 1]))
    second = cluster.attempt("admin", "back-up", cluster.state(3 if lagging else 1), "backup")
    say(f"second backup, exit {second.returncode}:", (second.stdout + second.stderr).strip())

    cluster.stop_all()
    for link in around_3:
        link.cut = False
    for n in cluster.members:
        shutil.rmtree(cluster.state(n))
        cluster.flexgate("admin", "restore", "backup", cluster.state(n))
    cluster.start(*cluster.members)
    cluster.caught_up()
    bad, total = cluster.unreadable(), len(cluster.acknowledged) + len(cluster.schedules)
    if bad:
        return (
            False,
            f"the second backup exited {second.returncode}, and a restore lacks {len(bad)} of {total} summaries and schedules that the first had",
        )
    return True, f"the restore has all {total} summaries and schedules"


main(check)
