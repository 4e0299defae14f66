"""Five replicas are backed up. Replica 5's machine is then replaced by 6, and later the backup is restored, all as the manual says.

--control backs up after the replacement.
"""

import shutil

from replicas import CONTROL, Cluster, main, until


def check():
    cluster = Cluster(replicas=5, areas=2, spare=1)
    for _ in range(2):
        cluster.submit_all(each=2)
        cluster.gate()
    cluster.caught_up()
    cluster.flexgate("admin", "back-up", cluster.state(1), "backup")
    cluster.stop(5)
    cluster.flexgate("admin", "remove-replica", 5)
    cluster.flexgate("admin", "revoke", "replica:5", "--ca", "ca", "--note", "machine lost")
    cluster.members = [1, 2, 3, 4, 6]
    cluster.configure(6)
    cluster.start(6)
    cluster.flexgate("admin", "add-replica", 6, f"127.0.0.1:{cluster.ports[6]}")
    cluster.point_admin(cluster.members)
    cluster.caught_up()
    if CONTROL:
        cluster.flexgate("admin", "back-up", cluster.state(1), "backup")
    cluster.stop_all()
    for n in cluster.members:
        shutil.rmtree(cluster.state(n))
        done = cluster.attempt("admin", "restore", "backup", cluster.state(n))
        if done.returncode:
            return True, f"restore refused: {done.stderr.strip()[-200:]}"
    cluster.start(*cluster.members)
    serving = lambda: [n for n in cluster.members if cluster.ping(n).serving]
    if until(lambda: len(serving()) >= 3, 25) and not cluster.unreadable(at=serving()):
        return True, f"replicas {serving()} serve the backup's history"
    return (
        False,
        f"every restore exited 0, and after 25 s no replica serves: {cluster.log(1).strip().splitlines()[-1][-90:]}",
    )


main(check)
