"""Revoking a replica's certificate doesn't lock out those whom it renewed honestly (restore-then-revoke-locks-out).

After the last backup, an area and the scheduler renew, and the replicas' certificates are rotated. The backup is restored
by the manual: step 3 repeats the revocations, and step 4 starts the clients. `--control` swaps those two steps.
"""

import shutil
import signal

from harness import CONTROL, TOP, main, until
from harness.keyring_steps import certify, key_of, rotate_replicas
from harness.upkeep import Upkeep

HOLDERS = {"a001": "area:a001", "scheduler-1": "scheduler:scheduler-1"}


def check():
    x = Upkeep(with_ties=False)
    for who, identity in HOLDERS.items():
        certify(x, who, identity, 183)
    first = {it: key_of(x, it) for it in HOLDERS}
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    x.go_live()
    x.expect("the renewals", lambda: all(key_of(x, it) != first[it] for it in HOLDERS))
    rotate_replicas(x)
    x.play_cycle()

    x.stop_all(signal.SIGTERM)
    for n in x.members:
        x.wipe(n)
        x.flexgate("admin", "restore", "backup", x.state(n))
    x.start(*x.members)
    x.healthy(*x.members)
    for area in x.areas:
        x.wipe(area)
        shutil.rmtree(TOP / area / "archive", ignore_errors=True)
    if CONTROL:
        x.go_live()
        x.play_cycle()
    for n in x.members:
        keep = f"--keep=replica-{n}.crt"
        x.flexgate("admin", "revoke", f"replica:{n}", "--ca=ca", keep, "--note=rotated")
    if not CONTROL:
        x.go_live()
    gone = lambda: [it for it in HOLDERS if x.running[it].poll() is not None]
    until(lambda: len(gone()) == 2, 15)
    shut = [it for it in HOLDERS if x.run("status", f"--config={it}/config.toml")[0]]
    if shut:
        return False, f"nobody revoked {shut}, but they are shut out, and {gone()} have exited"
    x.play_cycle()
    return True, "both are served"


main(check)
