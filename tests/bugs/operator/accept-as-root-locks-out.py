"""Replicas run as a service user, as in deploy/*.service. Root rotates their certificates as the manual says.

In the control root gives each `keys` folder back to that user after `accept`. It must be run as root.
"""

import os
import shutil
import subprocess
import time

from lib import CONTROL, FLEXGATE, WORK, Exchange, Stuck, main, say

USER = 65534


def give(folder):
    subprocess.run(["chown", "-R", f"{USER}:{USER}", folder], check=True)


def trial():
    if os.geteuid():
        raise Stuck("it must be run as root")
    x = Exchange(ties=False)
    x.stop_all()
    WORK.chmod(0o755)
    program = shutil.copy(FLEXGATE, WORK / "flexgate")
    for name in ("r1", "r2", "r3"):
        give(x.top / name)
        with (x.top / name / "log").open("a") as log:
            x.running[name] = subprocess.Popen(
                [program, "registry", "--config", "config.toml"],
                cwd=x.top / name,
                stdout=log,
                stderr=log,
                user=USER,
                group=USER,
                extra_groups=[],
            )
    x.healthy(1, 2, 3)
    x.go_live()
    x.cycle()
    for n in (1, 2):
        who, keys = f"replica:{n}", f"r{n}/keys"
        for step in (
            ["request", who, "--keys", keys, "--out", f"r{n}.csr"],
            ["sign", who, f"r{n}.csr", "--ca", "ca", "--out", f"r{n}.crt"],
            ["accept", f"r{n}.crt", "--keys", keys],
        ):
            if x.run("admin", *step, quiet=step[0] != "accept")[0]:
                return (
                    True,
                    f"`{step[0]}` refuses to write a key that the folder's owner couldn't read",
                )
        if CONTROL:
            give(x.top / keys)
        time.sleep(1)
        x.run(
            "admin",
            "revoke",
            who,
            "--ca",
            "ca",
            "--keep",
            f"r{n}.crt",
            "--note",
            "rotated",
            quiet=False,
        )
    time.sleep(10)
    code, _ = x.run("status", quiet=False)
    say(*[it for it in (x.top / "r1/log").read_text().splitlines() if "old certificate" in it][:1])
    if code or x.run("admin", "close", 2)[0]:
        return (
            False,
            "after two rotations as the manual says, the exchange has no majority, and closes no gate",
        )
    return True, "the exchange goes on"


main(trial)
