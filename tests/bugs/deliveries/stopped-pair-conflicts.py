"""No fault: the standby is stopped by SIGTERM, and later the active copy, as for an upgrade.

Both folders get every routine forecast, one after each stop. The former standby starts first, and the other 15 s later.
There must be outputs and a summary. With `--control` no forecast comes after the second stop.
"""

import signal
import time

from harness import CONTROL, iso, main, until
from harness.cut_lists import running_pair


def check():
    x = running_pair()
    for who, last in ("b", 131), ("a", 132):
        time.sleep(3)
        x.stop(who, how=signal.SIGTERM)
        time.sleep(2)
        if not (CONTROL and who == "a"):
            lines = (f"{iso(x.at(n))},{x.load.get(n, 1.0)},0,0.5\n" for n in range(-2, last))
            x.deliver("area", "profiles.csv", "time,factory,sun,half\n" + "".join(lines))
    x.boot("b")
    time.sleep(15)
    x.boot("a")
    time.sleep(5)
    x.read()
    holds = until(lambda: x.has_summary("t") and x.loading() < 1.001, 25)
    return bool(holds), (
        f"{x.plant.followed} tells {x.plant.told(0)}, the line is at {x.loading():.0%}, "
        f"summary: {x.has_summary('t')}; a says {x.complaints('a')}, b says {x.complaints('b')}; "
        f"the two files are the same: {x.held('a', 'profiles.csv') == x.held('b', 'profiles.csv')}"
    )


main(check)
