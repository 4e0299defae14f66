"""A scheduler's certificate is rotated. The authority's folder is then restored from the night before, and the stolen new key is revoked.

--control keeps the folder.
"""

import shutil

import grpc
from replicas import CONTROL, Cluster, main, say


def check():
    cluster = Cluster(replicas=3, areas=1)
    shutil.copytree(cluster.top / "ca", cluster.top / "ca-last-night")
    cluster.issue("scheduler", "scheduler:scheduler-1")
    cluster.gate()  # The registry has now seen the new certificate at work.
    if not CONTROL:
        shutil.rmtree(cluster.top / "ca")
        (cluster.top / "ca-last-night").rename(cluster.top / "ca")
    done = cluster.attempt(
        "admin", "revoke", "scheduler:scheduler-1", "--ca", "ca", "--note", "stolen"
    )
    say(done.stdout.strip(), done.stderr.strip())
    if done.returncode:
        return True, "the command failed, so nobody takes the key to be revoked"
    try:
        cycle = cluster.gate()
    except grpc.RpcError as error:
        return (
            error.code() == grpc.StatusCode.PERMISSION_DENIED,
            f"the stolen key gets {error.code().name}",
        )
    return (
        False,
        f"`admin revoke` exited 0, and the stolen key then closed the gate and published cycle {cycle}'s schedule",
    )


main(check)
