"""Of two meter rows with one date, the one with the higher revision stands, at whichever copy.

The standby is paused. A wrong mean and a wrong current reading go to both copies, and the PUT to the
standby times out. The active copy gets both corrections, which are paid. Then the standby wakes.
With --active it is the active copy that pauses, and its successor gets the corrections.
With --control nothing is sent to the paused copy.
"""

import signal
import sys
import time

from harness import CONTROL, iso, main, until
from harness.twins import Twins


def check():
    site = Twins()
    paused, awake = ("area", "twin") if "--active" in sys.argv else ("twin", "area")
    right = site.asked(site.pass_gate(0))[0]
    site.gate(1)
    site.go_to(1, 2)
    time.sleep(3)
    dates, line = (site.at(1), site.at(1, 2)), lambda: site.statement()[0]
    site.send(paused, signal.SIGSTOP)
    site.give([awake], *((at, 1.9) for at in dates))
    if not CONTROL:
        text = "time,p_mw,q_mvar\n" + "".join(f"{iso(at)},1.900000,0\n" for at in dates)
        assert site.put_meter(paused, text, 2)[0] is None
    time.sleep(3)
    site.give([awake], *((at, right) for at in dates))
    due = site.expect("a payment", lambda: float(line()["payment"] or 0))
    time.sleep(3)
    site.send(paused, signal.SIGCONT)
    is_undone = until(lambda: float(line()["payment"]) != due, 45, 1)
    return not is_undone, (
        f"the correction to {right:.3f} MW got 200 and earned {due}. The statement has"
        f" {line()['metered_mw']} MW, paid {line()['payment']}, and the fallback is"
        f" {site.view('t').status.fallback.p_mw:.3f} MW; alarm: {site.status(awake)['alarm']}"
    )


main(check)
