"""A PUT whose sender hung up fills gaps, and undoes no correction (docs/statements.md).

The meter's clock is 40 s ahead, which is allowed. The standby is paused, and a wrong mean's PUT to it times out. The
active copy gets that mean, and its correction. Then the standby wakes. With --control the meter's clock is right.
"""

import signal
import time

from harness import CONTROL, iso, main, until
from harness.formats import meter_text
from harness.twins import Twins


def check():
    site = Twins()
    right = site.asked(site.pass_gate(0))[0]
    site.gate(1)
    site.go_to(1, 0 if CONTROL else -40 / 60)
    time.sleep(3)
    line = lambda: site.statement()[0]
    site.send("twin", signal.SIGSTOP)
    site.give(["area"], (site.at(1), 1.9))
    assert site.put_meter("twin", meter_text(iso(site.at(1)), 1.9, 0), 2)[0] is None
    site.give(["area"], (site.at(1), right))
    due = site.expect("a payment", lambda: float(line()["payment"] or 0))
    time.sleep(3)
    site.send("twin", signal.SIGCONT)
    return not until(lambda: float(line()["payment"]) != due, 40, 1), (
        f"the correction got 200 and earned {due}. The statement has {line()['metered_mw']} MW,"
        f" paid {line()['payment']}"
    )


main(check)
