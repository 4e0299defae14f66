"""Revoking a replica's certificate doesn't lock out those whom it renewed honestly.

An area renews its certificate after the last backup. That backup is restored, and the area goes on working.
The replicas' certificates are then rotated, as the manual says. With `--control` the backup is from after the renewal.
"""

import signal

from harness import CONTROL, TOP, Failed, calls, expect, main
from harness.api import Caller
from harness.signing import rotate
from harness.upkeep import Upkeep


def check():
    x, own = Upkeep(with_ties=False), TOP / "a001/keys/identity.pem"
    rotate(x, "a001", "area:a001", "--minutes", 2)
    first = own.read_bytes()
    x.go_live()
    x.play_cycle()
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    expect("the renewal", lambda: own.read_bytes() != first, 110)
    if CONTROL:
        x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    x.stop_all(signal.SIGTERM)
    for n in x.members:
        x.wipe(n)
        x.flexgate("admin", "restore", "backup", x.state(n))
    x.start(*x.members)
    x.healthy(*x.members)
    watch = lambda: Caller(x, "a001").call("Watch", calls.WatchRequest(area="a001"))
    watch()
    for n in x.members:
        new = rotate(x, n, f"replica:{n}")
        words = "admin", "revoke", f"replica:{n}", "--ca", "ca", "--keep", new, "--note", "rotated"
        x.expect("the rotation", lambda: not x.flexgate(*words, check=False).returncode)
    try:
        watch()
    except Failed as error:
        if error.kind != "denied":
            raise
        return False, f"nobody revoked a001, and its certificate now gets {error}"
    return True, "a001 is still served"


main(check)
