"""Of two rows with one date the higher revision stands, though one waits at a copy that is cut off.

Every clock is 45 s fast. The active copy gets a wrong mean, and the cut-off one its correction.
The clocks are put right, and the link returns. With --after they are put right before either row.

With --reboot the wrong mean comes first and waits. Only that copy's clock is fast, and it started
during the cut. A reboot puts its clock right before the link returns. With --control no clock is wrong.
"""

import sys
import time

from harness import CONTROL, TOP, main, until
from harness.mounts import reboot
from harness.twins import Twins

WRONG_MW = 1.1


def check():
    site = Twins()
    right = site.asked(site.pass_gate(0))[0]
    site.gate(1)
    site.go_to(1, 2)
    true, fast = site.offset, site.offset + (0 if CONTROL else 45)
    metered = lambda: float(site.statement()[0]["metered_mw"] or "nan")
    stands = lambda mw: abs(metered() - mw) < 2e-3
    give = lambda copy, mw: site.give([copy], (site.at(1), mw), (site.at(1, 2), right))
    if "--reboot" not in sys.argv:
        site._set_offset(fast)
        time.sleep(3)
    if "--after" in sys.argv:
        site._set_offset(true)
    first = site.incarnation()
    site.stop("area")
    site.start("area")
    site.expect("its start", lambda: site.incarnation() > first)
    site.links.cut(["area"], ["twin", *site.members])
    site.expect("the takeover", lambda: site.incarnation() > first + 1)
    if "--reboot" in sys.argv:
        (clock := TOP / "own-offset").write_text(str(fast))
        site.environment["area"] = {"FLEXGATE_CLOCK_OFFSET_FILE": str(clock)}
        reboot(site, "area")
        give("area", WRONG_MW)
        time.sleep(2)
        give("twin", right)
        site.expect("the correction", lambda: stands(right))
        site.stop("area")
        clock.write_text(str(true))
        time.sleep(3)
        reboot(site, "area")
        site.links.heal(reset=True)
        until(lambda: not stands(right), 45, 1)
    else:
        give("twin", WRONG_MW)
        site.expect("the wrong mean", lambda: stands(WRONG_MW))
        time.sleep(2)
        give("area", right)
        site._set_offset(true)
        site.links.heal(reset=True)
        until(lambda: stands(right), 60, 1)
    return stands(right), f"the correction was {right:.3f} MW, and the statement has {metered()}"


main(check)
