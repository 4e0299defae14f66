"""docs/pool.md: a copy that has been replaced passes on whatever only it had.

The active copy is cut off from its standby and from the registry when a breaker trips. Its machine and the gateway
die, and the area gets another standby. The machine returns, and its copy leaves. The area must then know of the trip.
In the control the machine returns while it is still the standby.
"""

from harness import CONTROL, TOP, main, until
from harness.peers import pool_with_gateway


def check():
    room, source, _ = pool_with_gateway()
    first, second = room.homes()
    (third,) = set(room.machines) - {first, second}
    states = lambda it: room.status(f"{it}/t").get("points", {}).get("breaker", {})
    has_trip = lambda it: states(it).get("bus:2-3") is False
    room.links.cut([first], [second])
    room.links.cut(["t"], room.members)
    journal = lambda: (TOP / first / "t/state/journal").stat().st_size
    source.set(10, False)
    room.expect("the trip", lambda: has_trip(first))
    before = journal()
    until(lambda: journal() != before, 3)
    room.stop("gateway")
    room.halt(first)
    room.links.heal(reset=True)
    room.expect("the takeover", lambda: room.homes()[0] == second)
    if not CONTROL:
        room.pool("move", "t", second, "--standby", third, check=True)
    room.boot(first)
    if not CONTROL:
        room.expect("the old copy to leave", lambda: not (TOP / first / "t").exists())
    return bool(until(lambda: has_trip(second), 30)), f"the area's breakers are {states(second)}"


main(check)
