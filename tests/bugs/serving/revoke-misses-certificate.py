"""A scheduler's certificate is rotated. The authority's folder is then restored from the night before, and the stolen new key is revoked.

--control keeps the folder.
"""

import shutil

from harness import CONTROL, TOP, Failed, main
from harness.api import Caller
from harness.study import Study


def check():
    cluster = Study(replicas=3, areas=1)
    shutil.copytree(TOP / "ca", TOP / "ca-last-night")
    cluster.issue("scheduler", "scheduler:scheduler-1")
    cluster.scheduler = Caller(cluster, "scheduler")
    cluster.gate()  # The registry has now seen the new certificate at work.
    if not CONTROL:
        shutil.rmtree(TOP / "ca")
        (TOP / "ca-last-night").rename(TOP / "ca")
    code, _ = cluster.run(
        "admin", "revoke", "scheduler:scheduler-1", "--ca", "ca", "--note", "stolen"
    )
    if code:
        return True, "the command failed, so nobody takes the key to be revoked"
    try:
        cycle = cluster.gate()
    except Failed as error:
        return (
            error.code.name == "PERMISSION_DENIED",
            f"the stolen key gets {error.code.name}",
        )
    return (
        False,
        f"`admin revoke` exited 0, and the stolen key then closed the gate and published cycle {cycle}'s schedule",
    )


main(check)
