"""R7, R4, S12: the wall clock of one replica of five, the leader, jumps ahead and stops the whole exchange.

The jump is 400 days, so past the end of the others' certificates. In the control it is 100 days. It needs `cc`.
"""

import time

from harness import CONTROL, Failed, calls, cases, expect, main, unix
from harness.bare import Bare
from harness.hand import enrol
from harness.shims import right_clocks, shift_clock

CYCLE_S, WATCH_S = 4, 40


def check():
    days = 100 if CONTROL else 400
    exchange = Bare(replicas=5, prepare=right_clocks)
    enrol(exchange, "a1", 2.0, 0.5, most=50)
    for name in "scheduler-1", "scheduler-2":
        head = f'folder = "input"\nstate = "state"\nthreads = 1\n[clock]\ncycle_s = {CYCLE_S}\n'
        exchange.configure(name, head, f"scheduler:{name}")
        exchange.deliver(name, "transmission.m", cases.THREE_BUSES)
        exchange.deliver(name, "interfaces.csv", "area,bus\na1,2\n")
        exchange.start(name)
    expect("a first schedule", lambda: exchange.ended(1), 30)
    leader = exchange.leader()
    shift_clock(exchange, leader, days * 86400)
    time.sleep(1)
    began = time.time()
    time.sleep(WATCH_S - 12)
    for n in exchange.ports:
        try:
            said = f"cycle {exchange.direct.at(n, 'WatchFleet', calls.WatchFleetRequest(), timeout_s=3).cycle.number}"
        except Failed as error:
            said = f"{error.code.name}: {error}"
        print(f"replica {n}{' (wrong clock)' if n == leader else ''} answers a read with {said}")
    print(exchange.flexgate("status", "--timeout", 3, check=False).stdout)
    time.sleep(max(0, began + WATCH_S - time.time()))
    ended = time.time()
    shift_clock(exchange, leader, 0)

    cycles = expect(
        "a read",
        lambda: (
            exchange.admin.call(
                "ListCycles", calls.ListCyclesRequest(span=calls.Span(limit=1000)), calls.Cycles
            ).items
        ),
        30,
    )
    count = sum(began < unix(it.at) < ended and it.HasField("schedule") for it in cycles)
    return (
        count >= 2,
        f"with the leader's clock {days} days ahead, {count} schedules came in {WATCH_S} s (one is due every {CYCLE_S} s)",
    )


main(check)
