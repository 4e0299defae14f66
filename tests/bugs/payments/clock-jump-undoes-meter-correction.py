"""Of two rows with one date the higher revision stands, and no promise depends on clocks.

The active copy is cut off, its clock jumps 45 s ahead, and it gets a wrong mean. The standby takes
over and gets the correction, which is paid. The link returns. With --control the clock is right.
With --trial both copies have `trial = true`. With --replicas every clock jumps before the cut, and is put right after the wrong mean.
"""

import sys
import time

from harness import CONTROL, TOP, main, until
from harness.twins import Twins


def check():
    site = Twins("trial = true\n" * ("--trial" in sys.argv))
    right = site.asked(site.pass_gate(0))[0]
    site.gate(1)
    site.go_to(1, 2)
    line, current = lambda: site.statement()[0], (site.at(1, 2), right)
    true, wrong = site.offset, site.offset + (0 if CONTROL else 45)
    if "--replicas" in sys.argv:
        site._set_offset(wrong)
    (clock := TOP / "own-offset").write_text(str(site.offset))
    site.environment["area"] = {"FLEXGATE_CLOCK_OFFSET_FILE": str(clock)}
    first = site.incarnation()
    site.stop("area")
    site.start("area")
    site.expect("its start", lambda: site.incarnation() > first)
    site.links.cut(["area"], ["twin", *site.members])
    (TOP / "draft").write_text(str(wrong))
    (TOP / "draft").rename(clock)
    time.sleep(1)
    site.give(["area"], (site.at(1), 1.1), current)
    site._set_offset(true)
    site.expect("the takeover", lambda: site.incarnation() > first + 1)
    site.give(["twin"], (site.at(1), right), current)
    due = site.expect("a payment", lambda: float(line()["payment"] or 0))
    site.give(["twin"], (site.at(1, 2) + 5, right))
    site.links.heal(reset=True)
    is_undone = until(lambda: float(line()["payment"]) != due, 45, 1)
    return not is_undone, (
        f"the correction, {right:.3f} MW, was paid {due}."
        f" The statement now has {line()['metered_mw']} MW, paid {line()['payment']}"
    )


main(check)
