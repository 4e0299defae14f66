"""An area that moves between two renewals of its certificate is not taken for a stolen key.

Its certificate lasts a day, and the clocks are put forward to each renewal. Between the two, the area gets
another standby. In the control it keeps the first.
"""

import os

from harness import CONTROL, TOP, main, until
from harness.pool import Pool
from harness.pooled import homes

AREA, LIFE_S = "a001", 86400


def set_clocks(ahead_s):
    (TOP / ".offset").write_text(str(ahead_s))
    (TOP / ".offset").rename(TOP / "offset")


def check():
    set_clocks(0)
    os.environ["FLEXGATE_CLOCK_OFFSET_FILE"] = str(TOP / "offset")
    x, identity, keys = Pool(3, 1, buses="30"), f"area:{AREA}", TOP / "m1" / AREA / "keys"
    x.flexgate("admin", "request", identity, "--keys", keys, "--out", "new.csr")
    x.flexgate("admin", "sign", identity, "new.csr", "--ca=ca", "--out=new.crt", "--days=1")
    x.flexgate("admin", "accept", "new.crt", "--keys", keys)
    x.start(*x.machines)
    x.settle()
    active, standby, (third,) = homes(x, AREA)
    key = lambda machine: (TOP / machine / AREA / "keys/identity.pem").read_text()
    logs = lambda: "".join((TOP / f"{it}.log").read_text() for it in x.machines)
    cries = lambda: "another copy of the keys" in logs()

    def renew(number):
        before = {it: key(it) for it in (active, standby)}
        set_clocks(number * 0.55 * LIFE_S)
        x.expect("renewals", lambda: cries() or all(key(it) != old for it, old in before.items()))

    renew(1)
    if not CONTROL:
        x.pool(active, "move", AREA, active, "--standby", third)
        standby = third
    renew(2)
    is_taken_for_stolen = until(cries, 2)
    return not is_taken_for_stolen, f"a copy has warned of theft: {bool(is_taken_for_stolen)}"


main(check)
