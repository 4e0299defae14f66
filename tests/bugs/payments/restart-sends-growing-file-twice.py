"""A correction that got 200 soon counts, after a restart too.

A growing meter file has 8,000 rows. The area restarts, and its next file comes 70 s later, with a correction.
With --control that file comes after 5 s. With --long it has 30,000 rows, which are more than one cycle takes.
"""

import sys
import time

from harness import CONTROL, iso, main, until
from harness.books import Paid


def check():
    x = Paid()
    x.pass_gate(0)
    x.gate(1)
    x.go_to(1, 2)
    count = 30_000 if "--long" in sys.argv else 8000
    old = "".join(f"{iso(x.at(0) - 10 * it)},1,0\n" for it in range(count, 0, -1))

    def delay(mw):
        began = time.time()
        text = f"time,p_mw,q_mvar\n{old}{iso(x.at(1))},{mw},0\n{iso(int(x.now()))},1,0\n"
        assert (answer := x.put("area", "meter.csv", text, 30))[0] == 200, answer
        until(lambda: x.statement()[0]["metered_mw"] == str(mw), 90, 1)
        return round(time.time() - began)

    before = [delay(it) for it in (0.3, 0.4, 0.5, 0.6)]
    if max(before) >= 30:
        return False, f"corrections took {before} s"
    x.stop("area")
    time.sleep(65 * CONTROL)
    x.start("area")
    time.sleep(5 if CONTROL else 70)
    after = delay(0.7)
    return (
        after < 30,
        f"corrections took {before} s, and then {after} s. /health: {x.health('area')}",
    )


main(check)
