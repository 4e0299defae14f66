"""A revoked key is shut out, and a replica's key can't make an administrator.

An exchange is upgraded, and its replicas' certificates rotated, as step 7 says. It then goes back to 0.3.0 by the changelog.
Replica 3 is removed and revoked. Its key then signs an administrator's certificate, which holds an area.
It needs $OLD_FLEXGATE. With `--control` the exchange stays on this release.
With `--by-0.4` it is $FLEXGATE_0_4 that certifies the replicas.
"""

import signal
import sys

from harness import CONTROL, FLEXGATE, TOP, Failed, calls, main, records
from harness.api import Caller
from harness.last_release import last_release
from harness.releases import Aged
from harness.signing import rotate, sign


def check():
    x = Aged(with_ties=False)
    x.go_live()
    x.play_cycle()
    x.upgrade_northmark()
    x.use(last_release() if "--by-0.4" in sys.argv else FLEXGATE)
    for n in x.members:
        rotate(x, n, f"replica:{n}")
    x.use(FLEXGATE)
    if not CONTROL:
        x.stop_all(signal.SIGTERM)
        x.use(x.old)
        for n in x.members:
            x.wipe(n)
            x.flexgate("admin", "restore", "backup", x.state(n))
            (x.folder(n) / "keys/landmark").unlink()
        x.start(*x.members)
    x.healthy(*x.members)
    x.expect(
        "the removal", lambda: not x.flexgate("admin", "remove-replica", 3, check=False).returncode
    )
    x.stop(3)
    x.members = [1, 2]
    x.point_admin(x.members)
    x.flexgate("admin", "revoke", "replica:3", "--ca", "ca", "--note", "stolen")

    if not sign(x.folder(3) / "keys", "admin", TOP / "other/keys"):
        return True, "the replica has no right to sign"
    hold = calls.SetStandingRequest(
        area="a001", standing=records.STANDING_HELD, note="by a revoked key"
    )
    try:
        Caller(x, "other").call("SetStanding", hold, 5)
    except Failed as error:
        x.overview()
        return True, f"it gets {str(error)[:100]}"
    return (
        False,
        f"the revoked replica's key made an administrator, and a001 is now {records.Standing.Name(x.status_of('a001').standing)}",
    )


main(check)
