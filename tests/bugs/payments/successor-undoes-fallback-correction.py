"""A fallback is the exchange as last metered. Of two rows with one date, the higher revision stands.

Both copies get a wrong reading. The standby is down for its correction. The active machine then
fails, and the standby takes over. With --control the standby gets the correction too.
With --rollback there is no takeover: the active copy's disk goes back to before the correction.
"""

import shutil
import signal
import sys
import time

from harness import CONTROL, TOP, main
from harness.twins import Twins

ROLLBACK = "--rollback" in sys.argv


def check():
    site = Twins()
    at, fallback = int(site.now()) + 1, lambda: site.view("t").status.fallback.p_mw
    time.sleep(2)
    site.give(["area", "twin"], (at, 1.9))
    site.expect("the wrong fallback", lambda: fallback() == 1.9)
    time.sleep(2)
    if CONTROL:
        site.give(["area", "twin"], (at, 0.9))
    site.stop("twin", how=signal.SIGTERM)
    if ROLLBACK:
        site.stop("area", how=signal.SIGTERM)
        shutil.copytree(TOP / "area", TOP / "old", ignore=shutil.ignore_patterns("*.sock*"))
        site.start("area")
    site.give(["area"], (at, 0.9))
    site.expect("the corrected fallback", lambda: fallback() == 0.9)
    time.sleep(2)
    before = site.incarnation()
    site.stop("area")
    if ROLLBACK:
        shutil.rmtree(TOP / "area")
        (TOP / "old").rename(TOP / "area")
    site.start(heir := "area" if ROLLBACK else "twin")
    site.expect("the takeover", lambda: site.incarnation() > before)
    time.sleep(4)
    site.flexgate("admin", "hold", "t", "--note", "to see its fallback")
    held = site.asked(site.gate(0))[0]
    return held == 0.9, (
        f"the registry had the corrected 0.9 MW, and the schedule holds the area at {held} MW;"
        f" its alarm: {site.status(heir)['alarm']}; refused: {site.status(heir)['refused']}"
    )


main(check)
