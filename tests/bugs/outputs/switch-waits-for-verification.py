"""a002 reports that it has taken over a tie's section, while a001 verifies a fallback that it can't hold.

Within 3 s of the registry's having it, a001's running rows must stop commanding that section's devices.
With `--control` the switch is reported after the result.
"""

import time

from harness import CONTROL, Stuck, iso, main, until
from harness.large_area import Pair


def check():
    x = Pair()
    tie = x.ties[0]["tie"]
    commanded = lambda: [it for it in x.running_rows() if it.startswith(f"{tie}-")]
    cycle = x.gate_at(45)
    published = time.monotonic()
    if CONTROL:
        x.result(cycle)
    time.sleep(1 if CONTROL else 0.2)
    if not (devices := commanded()):
        raise Stuck("no row is for a device of the section")
    x.deliver("a002", "ties.csv", f"time,tie,feeder\n{iso(time.time())},{tie},a002\n")
    x.expect("the switch", lambda: x.view("a001").ties[tie].feeder == "a002")
    saved = time.monotonic()
    until(lambda: not commanded(), 60)
    took = time.monotonic() - saved
    return took < 3, (
        f"the registry had the switch {saved - published:.1f} s after the schedule, and a001 went on commanding "
        f"{len(devices)} devices of the section for {took:.1f} s"
    )


main(check)
