"""docs/scheduler.md: after each cycle the scheduler replaces its outputs. Only reactive.csv "may come minutes after the others".

The scheduler shares its cores with eight busy processes for each. The study for one cycle's reactive.csv runs at the lowest priority,
and the next cycle's files wait until it has noticed that it is no longer wanted. The first cycle's files set the standard.
With --control the busy processes start only once that study has ended.
"""

import os
import subprocess
import sys
import time

from harness import CLEANUP, CONTROL, main, until
from harness.extremes import Extremes

SPIN = "import time\nend = time.monotonic() + 150\nwhile time.monotonic() < end: pass"


def check():
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    x = Extremes(side=23, rating=250, periods=24, deadline_s=120, secure=True, threads=1, areas=2)

    def outputs_s():
        for name in x.others:
            x.submit(name)
        cycle = x.close()
        until(lambda: x.ended(cycle), 120, 0.2)
        began = time.monotonic()
        x.outputs("scheduler", cycle, 100)
        return time.monotonic() - began

    first = outputs_s()
    if CONTROL:
        x.expect("reactive.csv", (x.out / "reactive.csv").exists)
    for _ in range(8):
        CLEANUP.callback(subprocess.Popen([sys.executable, "-c", SPIN]).kill)
    second = outputs_s()
    return (
        second < 9 * first + 5,
        f"the files came {second:.1f} s after the schedule, and {first:.1f} s on an idle core",
    )


main(check)
