"""R7, K12: a follower whose wall clock jumps ahead tells its clients `denied`, and they go to no other replica.

The jump is 400 days, so past the end of the client's certificate. In the control it is 100 days. It needs `cc`.
"""

from lib import *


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
        periods=4, environment={"LD_PRELOAD": str(TOP / "clock.so"), "AHEAD_S": str(days * 86400)}
    )
    leader = exchange.leader()
    # A client picks its first replica at random. Take one that has picked a follower.
    client = exchange.client("admin")
    while (follower := client.call("Ping", calls.PingRequest(), calls.Health).id) == leader:
        client = exchange.client("admin")
    (exchange.top / f"registry-{follower}/ahead").touch()
    failures = []
    for _ in range(10):
        time.sleep(0.5)
        exchange.pingers[leader].call("WatchFleet", calls.WatchFleetRequest())  # The others serve.
        try:
            client.overview()
        except RegistryError as error:
            failures.append(f"{error.code.name}, {error}")
    return (
        not failures,
        f"with one follower's clock {days} days ahead, {len(failures)} of 10 reads failed: {failures[:1]}",
    )


main(check)
