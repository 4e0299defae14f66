"""A machine that was down while an area's certificate was rotated can never again have that area, or be emptied.

The standby's machine dies, and the area gets another standby. Its certificate is rotated at both copies, as
docs/operations.md says. The machine returns. Its replaced copy must go to `.left`, so that `drain --empty` ends.
The control rotates nothing.
"""

import shutil
import time

from harness import CONTROL, TOP, main
from harness.pooled import homes, running

AREA = "a001"


def check():
    pool, _ = running(head="replace_after_s = 15")
    active, away, (third,) = homes(pool, AREA)
    pool.stop(away)
    own = lambda: pool.state_of(active)["areas"][AREA]
    pool.expect("a new standby", lambda: own()["standby"] == third and own()["has_standby"])
    if not CONTROL:
        keys, identity = TOP / active / AREA / "keys", f"area:{AREA}"
        pool.flexgate("admin", "request", identity, "--keys", keys, "--out", "new.csr")
        pool.flexgate("admin", "sign", identity, "new.csr", "--ca", "ca", "--out", "new.crt")
        pool.flexgate("admin", "accept", "new.crt", "--keys", keys)
        shutil.copytree(keys, TOP / third / AREA / "keys", dirs_exist_ok=True)
        time.sleep(5)
        pool.flexgate("admin", "revoke", identity, "--ca=ca", "--keep=new.crt", "--note=rotated")
    pool.expect("its standby", lambda: own()["has_standby"])
    pool.start(away)
    time.sleep(5)
    done = pool.pool(active, "--patience=45", "drain", away, "--empty", check=False)
    return not done.returncode, (
        f"`drain --empty` exits {done.returncode}: {done.stdout + done.stderr}. "
        f"{AREA} has folders on {own()['copies']}, and the trouble {own()['trouble']!r}"
    )


main(check)
