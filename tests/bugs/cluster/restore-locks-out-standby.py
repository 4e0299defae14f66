"""A restore by the manual locks out neither copy of an area.

An area gets a standby after the last backup. Both copies renew, and the replicas' certificates are rotated.
The backup is restored, and the revocations are repeated. `--control` leaves that last step out.
"""

import shutil
import signal

from harness import CONTROL, TOP, main
from harness.keyring_steps import certify, key_of, pair, rotate_replicas
from harness.upkeep import Upkeep

COPIES = "a001", "spare"


def check():
    x = Upkeep(with_ties=False)
    certify(x, "a001", "area:a001", 183)
    first = key_of(x, "a001")
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    x.feed()
    shutil.copytree(TOP / "a001", TOP / "spare")
    pair(*COPIES)
    x.go_live()
    x.await_summaries()
    x.start("spare")
    x.expect("the renewals", lambda: all(key_of(x, it) != first for it in COPIES))
    rotate_replicas(x)

    x.stop_all(signal.SIGTERM)
    for n in x.members:
        x.wipe(n)
        x.flexgate("admin", "restore", "backup", x.state(n))
    x.start(*x.members)
    x.healthy(*x.members)
    for n in [] if CONTROL else x.members:
        keep = f"--keep=replica-{n}.crt"
        x.flexgate("admin", "revoke", f"replica:{n}", "--ca=ca", keep, "--note=rotated")
    shut = [it for it in COPIES if x.run("status", f"--config={it}/config.toml")[0]]
    return not shut, f"these copies are shut out: {shut}"


main(check)
