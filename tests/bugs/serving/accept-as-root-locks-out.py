"""Replicas run as a service user, as in deploy/*.service. Root rotates their certificates as the manual says.

In the control root gives each `keys` folder back to that user after `accept`. It must be run as root.
"""

import os
import shutil
import signal
import subprocess
import time

from harness import CONTROL, FLEXGATE, TOP, Stuck, main, say
from harness.upkeep import Upkeep

USER = 65534


def give(folder):
    subprocess.run(["chown", "-R", f"{USER}:{USER}", folder], check=True)


def check():
    if os.geteuid():
        raise Stuck("it must be run as root")
    x = Upkeep(with_ties=False)
    x.stop_all(signal.SIGTERM)
    TOP.chmod(0o755)
    program = shutil.copy(FLEXGATE, TOP / "flexgate")
    for n in x.members:
        give(x.folder(n))
        x.launch(n, program=[program], user=USER, group=USER, extra_groups=[])
    x.healthy(1, 2, 3)
    x.go_live()
    x.play_cycle()
    for n in (1, 2):
        who, keys = f"replica:{n}", f"registry-{n}/keys"
        for step in (
            ["request", who, "--keys", keys, "--out", f"r{n}.csr"],
            ["sign", who, f"r{n}.csr", "--ca", "ca", "--out", f"r{n}.crt"],
            ["accept", f"r{n}.crt", "--keys", keys],
        ):
            if x.run("admin", *step)[0]:
                return (
                    True,
                    f"`{step[0]}` refuses to write a key that the folder's owner couldn't read",
                )
        if CONTROL:
            give(TOP / keys)
        time.sleep(1)
        x.run("admin", "revoke", who, "--ca", "ca", "--keep", f"r{n}.crt", "--note", "rotated")
    time.sleep(10)
    code, _ = x.run("status")
    say(*[it for it in x.log(1).splitlines() if "old certificate" in it][:1])
    if code or x.run("admin", "close", 2)[0]:
        return (
            False,
            "after two rotations as the manual says, the exchange has no majority, and closes no gate",
        )
    return True, "the exchange goes on"


main(check)
