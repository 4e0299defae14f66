"""R7, R4, S12: the wall clock of one replica of five, the leader, jumps ahead and stops the whole exchange.

The jump is 400 days, so past the end of the others' certificates. In the control it is 100 days. It needs `cc`.
"""

from lib import *

CYCLE_S, WATCH_S = 4, 40


def check():
    subprocess.run(
        [
            "cc",
            "-O2",
            "-shared",
            "-fPIC",
            "-o",
            TOP / "clock.so",
            Path(__file__).with_name("clock.c"),
            "-ldl",
        ],
        check=True,
    )
    days = 100 if CONTROL else 400
    exchange = Exchange(
        replicas=5,
        periods=4,
        environment={"LD_PRELOAD": str(TOP / "clock.so"), "AHEAD_S": str(days * 86400)},
    )
    exchange.enrol("a1")
    for name in "scheduler-1", "scheduler-2":
        exchange.scheduler(["a1"], name, f"[clock]\ncycle_s = {CYCLE_S}")
    expect("a first schedule", lambda: exchange.ended(1))
    leader = exchange.leader()
    flag = exchange.top / f"registry-{leader}/ahead"
    flag.touch()
    time.sleep(1)
    began = time.time()
    time.sleep(WATCH_S - 12)
    for n in exchange.ports:
        try:
            said = f"cycle {exchange.pingers[n].call('WatchFleet', calls.WatchFleetRequest(), timeout_s=3).cycle.number}"
        except RegistryError as error:
            said = f"{error.code.name}: {error}"
        print(f"replica {n}{' (wrong clock)' if n == leader else ''} answers a read with {said}")
    print(exchange.flexgate("status", "--timeout", 3, check=False).stdout)
    time.sleep(max(0, began + WATCH_S - time.time()))
    ended = time.time()
    flag.unlink()

    cycles = expect(
        "a read",
        lambda: (
            exchange.admin.call(
                "ListCycles", calls.ListCyclesRequest(span=calls.Span(limit=1000)), calls.Cycles
            ).items
        ),
    )
    count = sum(began < unix(it.at) < ended and it.HasField("schedule") for it in cycles)
    return (
        count >= 2,
        f"with the leader's clock {days} days ahead, {count} schedules came in {WATCH_S} s (one is due every {CYCLE_S} s)",
    )


main(check)
