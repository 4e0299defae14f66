"""No fault: routine maintenance of a pair, whose forecasts start with the open cycle.

The standby is stopped while two of them come to both folders. It starts and catches up, and the area is handed over.
docs/standby.md promises no gap in the outputs. With `--control` the standby is stopped just after those two.
With `--aged` the pair has had 34 forecasts before, which fills the lists of former contents.
"""

import signal
import sys
import time

from harness import CONTROL, TOP, iso, main
from harness.cut_lists import running_pair


def check():
    x = running_pair()

    def forecast(last):
        lines = (f"{iso(x.at(n))},{x.load.get(n, 1.0)},0,0.5\n" for n in range(1, last))
        x.deliver("area", "profiles.csv", "time,factory,sun,half\n" + "".join(lines))

    for n in range(34 if "--aged" in sys.argv else 1):
        forecast(131 + n)
        time.sleep(0.5)
    time.sleep(2)
    if not CONTROL:
        x.stop("b", how=signal.SIGTERM)
    for last in 170, 171:
        forecast(last)
        time.sleep(2)
    x.stop("b", how=signal.SIGTERM)
    x.boot("b")
    x.wait_in_step("b")
    x.read()
    x.wait_for_summary()
    x.show("before the handover")
    x.flexgate("handover", TOP / "a")
    x.wait_followed("b")
    time.sleep(8)
    return x.loading() < 1.001, (
        f"8 s after the handover b tells {x.plant.told(0)}, the line is at {x.loading():.0%}, "
        f"and it says {x.complaints('b')}"
    )


main(check)
