"""As soon as a cycle opens, the feed delivers that cycle's 96 periods, which is all that docs/deployment.md asks for.
No figure changes. --control waits a second, until the area has verified the schedule.

The area is paused over the gate only to put the forecast first. With --race it isn't.
"""

import signal
import sys
import time

import lib


def check(exchange):
    x = exchange([lib.battery("a", 2, 2, 1)], load={0: 3.0})
    x.go_to(0, -(x.lead + 20) / 60)
    time.sleep(1)
    if "--race" not in sys.argv:
        x.signal("area", signal.SIGSTOP)
    text, deadline = x.forecast_text(1, 97), time.monotonic() + 30
    x.go_to(0, -x.lead / 60)
    while x.admin.overview().cycle.number == 1 and time.monotonic() < deadline:
        pass
    if lib.CONTROL:
        x.signal("area", signal.SIGCONT)
        x.verdict(1)
    x.deliver("profiles.csv", text)
    x.signal("area", signal.SIGCONT)
    verdict = x.verdict(1)
    if not x.on_summary(1):
        raise lib.Stuck("the schedule named no summary")
    x.go_to(0, 1)
    return verdict == "passed" and bool(x.orders(0)), (
        f"{verdict} {x.results()[1].detail!r}; now.csv has {x.table('now.csv')}, line at {x.loading():.0%}, "
        f"{'an' if x.status()['alarm'] else 'no'} alarm"
    )


lib.main(check)
