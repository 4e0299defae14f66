"""A power cut leaves one unreadable sector on one of three disks: in the newest pack, or with --log in raft.log."""

import os
import sys
import time

from harness import CONTROL, TOP, main, say, until
from harness.shims import bad_sector
from harness.study import Study


def check():
    cluster = Study(replicas=3, areas=2)
    cluster.submit_all(each=5, size=20_000)
    cluster.gate()
    time.sleep(1)
    cluster.stop_all()

    state = cluster.state(1)
    path = state / "raft.log" if "--log" in sys.argv else max(state.glob("payloads/*.pack"))
    last = (
        (len(path.read_bytes().rstrip(b"\0")) - 1) // 512 * 512
    )  # The sector that was being written.
    os.link(path, TOP / "keeps-the-inode")
    if CONTROL:  # The same sector, torn but readable.
        with path.open("r+b") as file:
            file.seek(last)
            file.write(os.urandom(512))
    bad_sector(cluster, 1, 0 if CONTROL else path.stat().st_ino, last)
    cluster.start(*cluster.members)

    exits = []

    def serve():
        if cluster.running[1].poll() is not None:  # As its service manager would.
            exits.append(cluster.log(1).strip().splitlines()[-1])
            time.sleep(2)
            cluster.start(1)
        return all(cluster.ping(n).serving for n in cluster.members)

    if not until(serve, 30):
        serving = [n for n in (2, 3) if cluster.ping(n).serving]
        say("replica 1 says:", exits[-1:])
        return (
            False,
            f"replica 1 exited at each of {len(exits)} starts, and after 30 s the replicas that serve are {serving}",
        )
    bad = cluster.unreadable()
    return not bad, f"the cluster came back by itself, and {len(bad)} payloads are unreadable"


main(check)
