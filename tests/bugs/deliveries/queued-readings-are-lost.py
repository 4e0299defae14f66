"""docs/area.md: "A running area takes queued forecasts, readings and switches in order".

Each of five stores has its own `charge.csv`, and all are renamed in at once. Every store is now empty, so none may be told to
give power. With `--control` the files are 50 ms apart.
With `--paused` or `--stopped` the area is so meanwhile, except in the control.
"""

import signal
import sys
import time

from harness import CONTROL, iso, main, until
from harness.formats import charge_text
from harness.one_area import Site
from harness.plant import battery

PAUSED, STOPPED = (it in sys.argv and not CONTROL for it in ("--paused", "--stopped"))


def check():
    names = "abcde"
    x = Site([battery(it, 1, 4, 3) for it in [*names, "spare"]], {0: 2.8})
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    time.sleep(2)
    folder = x.folder("area") / "input"
    if PAUSED:
        x.send("area", signal.SIGSTOP)
    if STOPPED:
        x.stop("area", how=signal.SIGTERM)
    for name in names:
        x.plant.energy[name] = 0
        (folder / f".{name}").write_text(charge_text(iso(round(x.now(), 3)), {name: "0"}))
    time.sleep(0.2)
    for name in names:
        (folder / f".{name}").rename(folder / "charge.csv")
        if CONTROL:
            time.sleep(0.05)
    if STOPPED:
        x.start("area")
    x.send("area", signal.SIGCONT)
    time.sleep(6)
    is_safe = lambda: x.loading() < 1.001 or not x.orders(0)
    until(is_safe, 20 * STOPPED)
    status = x.status("area")
    return is_safe(), (
        f"it tells {x.table('now.csv')}, the line is at {x.loading():.0%}; alarm {status['alarm']}"
        f"; warnings {list(status['warnings'])}"
    )


main(check)
