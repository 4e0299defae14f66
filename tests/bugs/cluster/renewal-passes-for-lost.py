"""Only a renewal that the registry made outlasts its signer's revocation.

In this script's own new cluster, replica 3's key signs a scheduler's certificate that is dated before the forming.
It is used once, and the replica is then revoked. With `--control` it isn't used before that.
"""

from contextlib import suppress

from harness import CONTROL, TOP, Failed, calls, main
from harness.api import Caller
from harness.signing import sign
from harness.study import Study


def check():
    x = Study(areas=1)
    assert sign(x.folder(3) / "keys", "scheduler", TOP / "other/keys", ago_s=600)
    read = lambda: Caller(x, "other").call("ReadInputs", calls.ReadInputsRequest(), 10)
    if not CONTROL:
        with suppress(Failed):
            read()
    x.flexgate("admin", "revoke", "replica:3", "--ca", "ca", "--note", "stolen")
    x.stop(3)
    x.members = [1, 2]
    x.point_admin(x.members)
    try:
        read()
    except Failed as error:
        x.overview()
        return True, f"it gets {error}"
    return False, "a scheduler that only a revoked replica's key certified still reads the inputs"


main(check)
