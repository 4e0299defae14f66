"""The certificates of replicas 2 and 3 have 20 days left, and 1's has been rotated. In a power cut 1's clock goes 30 days ahead.

That is past the end of the others' certificates, but not of its own. The cluster must come back. --control leaves the clock right.
With --expired, 2's clock is 30 days ahead too, so by most clocks those certificates have ended. Then 1 must join neither.
"""

import sys

from harness import CONTROL, main, until
from harness.linked import Linked
from harness.shims import shift_clock


def check():
    c = Linked(replicas=3)
    for n in (2, 3):
        who, keys = f"replica:{n}", c.folder(n) / "keys"
        c.flexgate("admin", "request", who, "--keys", keys, "--out", f"{n}.csr")
        c.flexgate("admin", "sign", who, f"{n}.csr", "--ca", "ca", "--out", f"{n}.crt", "--days=20")
        c.flexgate("admin", "accept", f"{n}.crt", "--keys", keys)
    c.stop_all()
    shift_clock(c, 1, 0 if CONTROL else 30 * 86400)
    if "--expired" in sys.argv and not CONTROL:
        shift_clock(c, 2, 30 * 86400)
        before = c.log(1).count("recovered")
        c.start(*c.members)
        joins = until(lambda: c.log(1).count("recovered") > before, 8)
        return not joins, "replica 1 " + ("joined them" if joins else "waits")
    c.start(*c.members)
    serves = until(lambda: any(c.ping(n).serving for n in c.members), 30)
    last = c.log(2).splitlines()[-1][28:]
    return bool(serves), "the cluster came back" if serves else f"none serves after 30 s: {last}"


main(check)
