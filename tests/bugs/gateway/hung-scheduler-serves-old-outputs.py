"""docs/scheduler.md: after each cycle a scheduler replaces its outputs, and "while old files can't be removed, GET answers 503".
docs/operations.md: its /health fails while it can't write.

The scheduler's syncs hang, as on a lost file server. It publishes the next cycle, with a plant out. But 45 s later it still serves
the last cycle's generators.csv, which has that plant running, and /health passes. With --control the disk is sound. It needs cc.
"""

import time

from harness import CONTROL, Stuck, http, main, rows_in, until
from harness.cases import FOUR_BUSES
from harness.secure_exchange import NAME, Exchange
from harness.shims import slow_disk


def check():
    x = Exchange(periods=4, replicas=1)
    slow_disk(x, NAME, 0)
    outage = f"element,row,from,until\ngenerator,1,{x.at(1)},\n"
    x.begin({"transmission.m": FOUR_BUSES, "profiles.csv": x.profiles(load=[0.6] * 9)})
    first = x.schedule()["cycle"]
    x.give("outages.csv", outage)
    time.sleep(2)
    if not CONTROL:
        slow_disk(x, NAME, 100_000)
    cycle, began = x.gate(), time.monotonic()

    def served():
        status, text = http(x.api[NAME], "/outputs/generators.csv", x.token(NAME))
        return rows_in(text) if status == 200 else []

    is_old = lambda: any(it["cycle"] == str(first) for it in served())
    if until(lambda: not is_old(), 45, 0.5):
        return True, f"the old file was served for {time.monotonic() - began:.1f} s"
    if not (
        told := [it["p_mw"] for it in served() if it["generator"] == "1" and it["time"] == x.at(1)]
    ):
        raise Stuck("the old file has no row for that plant")
    return False, (
        f"45 s after cycle {cycle} was published, GET gives cycle {first}'s file with 200, in which the plant that is out gives"
        f" {float(told[0]):.0f} MW. /health: {x.health(NAME)}. Alarms: {list(x.ping(x.leader()).scheduler_alarms)}"
    )


main(check)
