"""For each period, the highest revision with such a row stands. A variant of restart-brings-back-old-row.

While the area is stopped, a sender renames in the two forecasts that it had queued, one straight after the other.
The first raises the running period's load, and the second starts with the next. With `--control` they are 50 ms apart.
With `--running` or `--paused` the area is not stopped. With `--in-place` they are copied in, and its control waits 3 s.
"""

import os
import shutil
import signal
import sys
import time

from harness import CONTROL, iso, main
from harness.one_area import Site
from harness.plant import battery

RUNNING, PAUSED, IN_PLACE = (it in sys.argv for it in ("--running", "--paused", "--in-place"))


def check():
    x = Site([battery("x", 2, 4, 3)], {0: 2.5})
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    time.sleep(2)
    if PAUSED:
        x.send("area", signal.SIGSTOP)
    elif not RUNNING:
        x.stop("area", how=signal.SIGTERM)
    x.load[0], folder = 3.5, x.folder("area") / "input"
    for first in 0, 1:
        lines = (f"{iso(x.at(n))},{x.load.get(n, 1.0)},0,0.5\n" for n in range(first, 130))
        (folder / f".queued-{first}").write_text("time,factory,sun,half\n" + "".join(lines))
    for first in 0, 1:
        put = shutil.copyfile if IN_PLACE else os.rename
        put(folder / f".queued-{first}", folder / f"profiles@{900 + first}.csv")
        (folder / f"profiles@{900 + first}.csv.ready").touch()
        if CONTROL:
            time.sleep(3 if IN_PLACE else 0.05)
    if PAUSED:
        x.send("area", signal.SIGCONT)
    elif not RUNNING:
        x.start("area")
    time.sleep(2)
    x.read()
    time.sleep(6)
    return x.loading() < 1.001, (
        f"it tells {x.table('now.csv')}, the line is at {x.loading():.0%}; alarm {x.status('area')['alarm']}"
    )


main(check)
