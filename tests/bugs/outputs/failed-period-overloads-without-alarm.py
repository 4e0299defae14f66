"""A schedule fails for a forecast error in period 40, which is then put right. Period 0 needs the battery, and has no outputs.

While it runs over the line's rating, the area must give outputs, raise an alarm or fail `/health`.
With `--control` the forecast never changes.
"""

import signal
import time

from harness import CONTROL, Stuck, main
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("a", 2, 4, 3)], load={0: 2.8})
    x.send("area", signal.SIGSTOP)
    cycle = x.gate(0)
    if not x.on_summary(cycle):
        raise Stuck("the area is on fallback")
    x.load[40] = 1.0 if CONTROL else 5.0
    x.forecast()
    x.send("area", signal.SIGCONT)
    verdict = x.verdict(cycle)
    x.load[40] = 1.0
    x.forecast()
    x.go_to(0, 1)
    x.read()
    time.sleep(5)
    status, health, loading = x.status("area"), x.health("area")[0], x.loading()
    return loading < 1.001 or bool(status["alarm"]) or health != 200, (
        f"{verdict}; now.csv {x.table('now.csv')}; the line is at {loading:.0%}; "
        f"alarm {status['alarm']}, warnings {status['warnings']}, health {health}"
    )


main(check)
