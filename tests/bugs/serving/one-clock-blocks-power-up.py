"""Every replica loses power. All five start again with intact disks, but one machine's clock has gone back by three days.

The certificates are new, as after a rotation. --control leaves the clock right.
With --ahead that clock is past the certificates' end.
"""

import sys

from harness import CONTROL, main, until
from harness.linked import Linked
from harness.shims import shift_clock


def check():
    c = Linked(replicas=5, hands=1)
    c.wait_healthy()
    for n in c.members:
        c.stop(n)
    shift_clock(c, 5, 0 if CONTROL else (400 if "--ahead" in sys.argv else -3) * 86400)
    c.start(*c.members)
    serves = until(lambda: any(c.ping(n).serving for n in c.members), 40)
    return (
        bool(serves),
        "the cluster came back"
        if serves
        else f"no replica serves after 40 s: {c.log(1).splitlines()[-1][28:150]}",
    )


main(check)
