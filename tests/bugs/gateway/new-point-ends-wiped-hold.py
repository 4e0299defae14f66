"""W19: an area with a wiped `state` has no outputs until every point has had a good state since.

Two gateways read different breakers. The hydro plant's is open when a disk is lost, with the area's `state` and the gateway
that read it. The other gateway is then given one more point. --control: it keeps its points.
"""

import time

from harness import CONTROL, TOP, Stuck, main, until
from harness.room import BREAKER, Gateway, Room


def check():
    room = Room()
    source = room.source()
    room.start("t")
    Gateway(room, "gateway-a", "t", "t", source, BREAKER)
    gateway = Gateway(room, "gateway-b", "t", "t", source, {11: ("breaker", "bus:2-4", True)})
    room.run_first_period(gateway)
    source.set(10, False)
    room.expect("outputs for the open breaker", lambda: (gateway.given() or 0).real > 0.5)
    time.sleep(2)
    room.stop("gateway-a")
    room.wipe("t")
    room.start("t")
    room.expect("the hold", lambda: "point" in room.status("t")["refused"].get("points", ""))
    time.sleep(3)
    if room.has_summary("t"):
        raise Stuck("it did not hold")
    room.stop("gateway-b")
    if not CONTROL:
        source.set(12, False)
        with (TOP / "gateway-b/points.csv").open("a") as points:
            points.write(f"t,outage,store,{source.STATION},12,1,1\n")
    room.start("gateway-b")
    if not until(lambda: room.has_summary("t"), 20):
        return True, f"it holds: {room.status('t')['uncertified']}"
    room.gate()
    room.jump_to(room.first + 902)
    time.sleep(4)
    seconds, worst, flags = gateway.watch(6)
    return (
        not seconds,
        f"it certifies again, and valid outputs overload the line for {seconds:.0f} of 6 s ({worst:.0%}); {flags}",
    )


main(check)
