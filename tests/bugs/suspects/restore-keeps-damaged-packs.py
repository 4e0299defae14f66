"""Every replica's packs are damaged, so a sound backup is restored. `restore` says "holds a log; move it away", and the log is moved away.

--control moves the whole folder away.
"""

import shutil

from replicas import CONTROL, Cluster, main, overwrite, say, until


def check():
    cluster = Cluster(replicas=3, areas=2)
    for _ in range(3):
        cluster.submit_all(each=2, size=4000)
        cluster.gate()
    cluster.caught_up()
    # So that the first pack is indexed, as any but the newest is.
    for n in cluster.members:
        cluster.stop(n)
        cluster.start(n)
        cluster.caught_up()
    damaged = [payload for _, payload in cluster.acknowledged.values()]
    cluster.submit_all(each=1)
    cluster.gate()
    cluster.caught_up()
    cluster.flexgate("admin", "back-up", cluster.state(1), "backup")
    cluster.stop_all()
    for n in cluster.members:
        for payload in damaged:
            overwrite(cluster, n, payload, -100, 1)
        say(
            cluster.attempt(
                "admin", "restore", "backup", cluster.state(n).relative_to(cluster.top)
            ).stderr.strip()
        )
        if CONTROL:
            shutil.rmtree(cluster.state(n))
        else:
            (cluster.state(n) / "raft.log").rename(cluster.top / f"lost-{n}.log")
        done = cluster.attempt("admin", "restore", "backup", cluster.state(n))
        if done.returncode:
            return True, f"restore refused: {done.stderr.strip()[-200:]}"
        say(done.stdout.strip())
    cluster.start(*cluster.members)
    healthy = until(lambda: all(map(cluster.is_healthy, cluster.members)), 20)
    bad = cluster.unreadable()
    line = f"every restore exited 0, /health is {200 if healthy else 503}, and {len(bad)} of the backup's {len(cluster.acknowledged)} summaries can't be read"
    return not bad, f"{line} {next(iter(bad.values()), '')}"


main(check)
