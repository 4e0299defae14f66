"""`admin revoke` shuts out all of an identity's certificates at once.

A scheduler's certificate is issued by a clock that is an hour fast, from another copy of the authority's folder. It publishes a
schedule, and is then revoked. With `--control` that clock is right. With `--unused` it makes no call before it is revoked.
"""

import os
import shutil
import subprocess
import sys

from harness import CONTROL, FLEXGATE, TOP, Failed, main, shims
from harness.api import Caller
from harness.study import Study


def check():
    x = Study(areas=1)
    shutil.copytree(TOP / "ca", TOP / "other-ca")
    shims.shift_clock(x, "laptop", 0 if CONTROL else 3600)
    issue = [
        FLEXGATE,
        "admin",
        "issue",
        "scheduler:scheduler-1",
        "--ca",
        "other-ca",
        "--keys",
        "scheduler/keys",
    ]
    subprocess.run(issue, cwd=TOP, env=os.environ | x.environment["laptop"], check=True)
    x.scheduler = Caller(x, "scheduler")
    if "--unused" not in sys.argv:
        x.gate()
    if x.run("admin", "revoke", "scheduler:scheduler-1", "--ca", "ca", "--note", "stolen")[0]:
        return True, "the command failed, so nobody takes the key to be revoked"
    try:
        return (
            False,
            f"`admin revoke` exited 0, and the key then closed the gate and published cycle {x.gate()}",
        )
    except Failed as error:
        x.overview()
        return True, f"the key gets {error}"


main(check)
