"""For each period, the highest revision with such a row stands. A variant of pause-brings-back-old-row.

One routine forecast is put in by `install`, which makes the file anew, as `mv` from another disk does. Later the area is
paused, and two forecasts are renamed in from a folder beside its own, 3 s apart. The first raises the running period's load,
and the second starts with the next. With `--control` the routine one is renamed in too.
"""

import signal
import subprocess
import time

from harness import CONTROL, iso, main
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("x", 2, 4, 3)], {0: 2.5})
    staged = x.folder("area") / "staged"

    def send(first, how="mv"):
        lines = (f"{iso(x.at(n))},{x.load.get(n, 1.0)},0,0.5\n" for n in range(first, 130))
        staged.write_text("time,factory,sun,half\n" + "".join(lines))
        live = x.folder("area") / f"input/profiles@{900 + first}.csv"
        subprocess.run([how, staged, live], check=True)
        live.with_suffix(".csv.ready").touch()
        time.sleep(3)

    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    send(-1, "mv" if CONTROL else "install")
    x.expect("safe outputs", lambda: x.loading() < 1.001 and not x.status("area")["refused"])
    x.send("area", signal.SIGSTOP)
    x.load[0] = 3.5
    send(0)
    send(1)
    x.send("area", signal.SIGCONT)
    time.sleep(2)
    x.read()
    time.sleep(6)
    status = x.status("area")
    return x.loading() < 1.001, (
        f"it tells {x.table('now.csv')}, the line is at {x.loading():.0%}; alarm {status['alarm']}"
    )


main(check)
