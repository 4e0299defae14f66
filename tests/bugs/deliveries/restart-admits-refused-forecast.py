"""A forecast comes one cycle early, and is refused since it doesn't cover the open cycle. The area then restarts.

The last good one must stay in force, so the area is scheduled on a summary. With `--control` it doesn't restart.
"""

import time

from harness import CONTROL, main, yard
from harness.plant import battery


def check():
    x = yard.site([battery("a", 2, 4, 3)], load={1: 2.8})
    x.pass_gate(0)
    x.go_to(0, 5)
    x.deliver("area", "profiles.csv", yard.forecast_text(x, 2))
    x.expect("a refusal", lambda: "profiles.csv" in x.status("area")["refused"])
    if not CONTROL:
        x.stop("area")
        x.start("area")
    time.sleep(3)
    x.read()
    x.wait_for_summary(must=False)
    status, cycle = x.status("area"), x.gate(1)
    return x.on_summary(cycle), (
        f"refused {list(status['refused'])}, uncertified {status['uncertified']!r}; on a summary at the gate: {x.on_summary(cycle)}"
    )


main(check)
