"""W18: an invalid point's last good state counts, unless a row about the same thing was added or changed *since*.

In a pool, the link between an area's two machines is down. A list that says "closed", which is true, goes to the standby
and gets 202. Then the breaker trips, and its point turns invalid. Then the link is mended.
--control: the link is mended before the trip.
"""

import time

from harness import CONTROL, Stuck, main, say
from harness.iec104 import INVALID
from harness.peers import CLOSED, overloads, pool_with_gateway


def check():
    room, source, gateway = pool_with_gateway("ab")
    active, standby = room.homes()
    room.links.cut([active], [standby])
    time.sleep(4)
    answer = room.send_to(standby, "switching@5.csv", CLOSED)
    say("the standby answers", answer)
    if answer[0] != 202:
        raise Stuck("the list did not get 202")
    if CONTROL:
        room.links.heal(reset=True)
    time.sleep(8)
    source.set(10, False)
    room.expect("outputs for the open breaker", lambda: (gateway.given() or 0).real > 0.5)
    source.set(10, False, INVALID)
    time.sleep(12)
    if overloads(gateway.given()):
        raise Stuck("the trip was forgotten too early")
    room.links.heal(reset=True)
    room.expect("the list", lambda: room.send_to(standby, "switching@5.csv", CLOSED)[0] == 200)
    time.sleep(5)
    status = room.status(f"{active}/t")
    say({it: status.get(it) for it in ("points", "refused", "uncertified", "alarm")})
    seconds, worst, flags = gateway.watch(6)
    return (
        not seconds,
        f"valid outputs overload the line for {seconds:.0f} of 6 s ({worst:.0%}); {flags}",
    )


main(check)
