"""If a scheduler crashes the other takes over, and a slow solve ends in a stopgap (docs/scheduler.md).

The day is so overloaded that its solve must hurry. The standby has `standby_waits`, and the active scheduler is
killed a fifth of the way to the deadline. In `--control` the standby doesn't wait.
"""

import time

from harness import CONTROL, Stuck, iso, main, unix, until
from harness.capped import Capped, lattice

DEADLINE_S = 30


def check():
    clock = (
        f"standby_waits = {str(not CONTROL).lower()}\n[clock]\npublish_within_s = {DEADLINE_S}\n"
    )
    x = Capped(periods=96, case=lattice(20, 60)[0], clock=clock, threads=1)
    start = unix(x.cycle().start)
    files = {
        "profiles.csv": "time,load\n" + "".join(f"{iso(start + 900 * n)},2\n" for n in range(120)),
        "contingencies.csv": "contingency,element,row\n*,branch,*\n",
    }
    for file, text in files.items():
        if (reply := x.put("scheduler-1", file, text, 30))[0] != 200:
            raise Stuck(f"{file} got {reply}")
    x.submit(x.hands[0])
    time.sleep(3)
    x.close()
    time.sleep(DEADLINE_S / 5)
    x.stop(x.ping(x.leader()).schedulers[0])
    ended = until(lambda: x.ended(1), DEADLINE_S + 10, 0.5)
    has_schedule, took = ended.HasField("schedule"), unix(ended.at) - unix(ended.cycle.closed_at)
    how = "published" if has_schedule else "skipped for every area"
    return has_schedule, f"{took:.1f} s of {DEADLINE_S} after its gate, the cycle was {how}"


main(check)
