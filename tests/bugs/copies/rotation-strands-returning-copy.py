"""A machine that was down while an area's certificate was rotated can never again have that area, or be emptied.

The standby's machine dies, and the area gets another standby. Its certificate is rotated at both copies, as
docs/operations.md says. The machine returns. Its replaced copy must go to `.left`, so that `drain --empty` ends.
The control rotates nothing.
With `--owed` that copy alone has a list and a scheduled proof, which must reach the others. It must never get the new key.
"""

import shutil
import sys
import time

from harness import CONTROL, TOP, main
from harness.pooled import homes, running

AREA, OWED = "a001", "--owed" in sys.argv


def check():
    pool, _ = running(head="replace_after_s = 15")
    active, away, (third,) = homes(pool, AREA)
    proof = lambda machine: TOP / machine / AREA / "archive/cycle-1.proof"
    pool.expect("the archives", lambda: proof(away).exists() and proof(active).exists())
    pool.stop(away)
    if OWED:
        proof(active).unlink()
        (TOP / away / AREA / "input/outages@7.csv").write_text("id\n")
        (TOP / away / AREA / "input/outages@7.csv.ready").touch()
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
    has_list = lambda it: any((TOP / it / AREA / "input/kept").glob("*_outages.csv"))
    has_all = not OWED or all(proof(it).exists() and has_list(it) for it in (active, third))
    new = (TOP / active / AREA / "keys/identity.pem").read_text()
    keys = (TOP / away).glob(f"**/{AREA}*/keys/*.pem")
    has_key = not CONTROL and any(it.read_text() == new for it in keys)
    return not done.returncode and has_all and not has_key, (
        f"the others have all that it had: {has_all}; it has the new key: {has_key}; "
        f"`drain --empty` exits {done.returncode}: {done.stdout + done.stderr}. "
        f"{AREA} has folders on {own()['copies']}, and the trouble {own()['trouble']!r}"
    )


main(check)
