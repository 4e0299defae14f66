"""A solve that is too slow ends in a stopgap, whatever is delivered after the gate (docs/scheduler.md).

No fault. The day is so overloaded that each solve must hurry. A feed sends a forecast every 2 s, which differs only
in a row beyond the cycle. In `--control` it sends none after the gate.
"""

import time

from harness import CONTROL, Stuck, calls, iso, main, say, unix, until
from harness.capped import Capped, lattice

NAME, SIDE, DEADLINE_S = "scheduler-1", 26, 40


def check():
    clock = f"[clock]\npublish_within_s = {DEADLINE_S}\n"
    x = Capped(periods=96, schedulers=1, case=lattice(SIDE, 60)[0], clock=clock, threads=2)
    start = unix(x.cycle().start)

    def put(file, text):
        if (reply := x.put(NAME, file, text, 30))[0] != 200:
            raise Stuck(f"{file} got {reply}")

    def forecast():
        loads = enumerate([2] * 120 + [1 + time.time() % 1])
        put(
            "profiles.csv",
            "time,load\n" + "".join(f"{iso(start + 900 * n)},{it}\n" for n, it in loads),
        )

    put("contingencies.csv", "contingency,element,row\n*,branch,*\n")
    forecast()
    x.submit(x.hands[0])
    x.close()
    while not (ended := until(lambda: x.ended(1), 2, 0.5)):
        CONTROL or forecast()
    span = calls.Span(first_cycle=1, last_cycle=1, limit=100)
    for it in x.ask("ListEvents", calls.ListEventsRequest(span=span)).items:
        if (after := unix(it.at) - unix(ended.cycle.closed_at)) > 0 and "made again" in it.detail:
            say(f"{after:.1f} s: {it.detail}")
    has_schedule, took = ended.HasField("schedule"), unix(ended.at) - unix(ended.cycle.closed_at)
    how = "published" if has_schedule else "skipped for every area"
    return has_schedule, f"{took:.1f} s of {DEADLINE_S} after its gate, the cycle was {how}"


main(check)
