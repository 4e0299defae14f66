"""R7, K12: a follower whose wall clock jumps ahead tells its clients `denied`, and they go to no other replica.

The jump is 400 days, so past the end of the client's certificate. In the control it is 100 days. It needs `cc`.
"""

import time

from harness import CONTROL, RegistryError, calls, main
from harness.bare import Bare
from harness.shims import right_clocks, shift_clock


def check():
    days = 100 if CONTROL else 400
    exchange = Bare(prepare=right_clocks)
    leader = exchange.leader()
    # A client picks its first replica at random. Take one that has picked a follower.
    client = exchange.client()
    while (follower := client.call("Ping", calls.PingRequest(), calls.Health).id) == leader:
        client = exchange.client()
    shift_clock(exchange, follower, days * 86400)
    failures = []
    for _ in range(10):
        time.sleep(0.5)
        exchange.direct.at(leader, "WatchFleet", calls.WatchFleetRequest(), 15)  # The others serve.
        try:
            client.overview()
        except RegistryError as error:
            failures.append(f"{error.code.name}, {error}")
    return (
        not failures,
        f"with one follower's clock {days} days ahead, {len(failures)} of 10 reads failed: {failures[:1]}",
    )


main(check)
