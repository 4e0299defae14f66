"""Every fifth branch is listed under one name, so they trip together. The solve can't be hurried, and the cycle is skipped.

In the control, each of those rows has a name of its own.
"""

import time

from harness import CONTROL, main
from harness.capped import Capped, lattice

DEADLINE_S = 60


def check():
    case, branches = lattice(36, 400)
    clock = f"[clock]\npublish_within_s = {DEADLINE_S}\n"
    it = Capped(periods=96, schedulers=1, case=case, clock=clock, threads=1)
    rows = [f"lines{n if CONTROL else ''},branch,{n}\n" for n in range(1, branches + 1, 5)]
    reply = it.put(
        "scheduler-1", "contingencies.csv", "contingency,element,row\n" + "".join(rows), 30
    )
    it.submit(it.hands[0])
    began, ended = time.time(), it.try_gate(DEADLINE_S + 10)[1]
    is_published = bool(ended and ended.HasField("schedule"))
    how = "published" if is_published else "skipped"
    return (
        is_published,
        f"{len(rows)} rows got {reply}, and the cycle was {how} after {time.time() - began:.0f} s",
    )


main(check)
