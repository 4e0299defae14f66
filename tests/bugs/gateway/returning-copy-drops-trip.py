"""W19: an area that has missed a point's change, because it took over from its other copy, has no outputs.

A pair has its gateway on machine `a`, which is cut off from the registry and from `b`. So `b` takes over. The breaker
trips, and `a` saves that. The point turns invalid. Machine `a` is restarted, with its link mended.
--control: only the area's copy is restarted, and the gateway runs on.
"""

import time

from harness import CONTROL, main, say
from harness.iec104 import INVALID
from harness.peers import add_linked_standby
from harness.room import BREAKER, Gateway, Room


def check():
    room = Room()
    add_linked_standby(room)
    source = room.source()
    room.start("t")
    gateway = Gateway(room, "gateway", "t", "t", source, BREAKER)
    room.wait_for_summaries()
    room.start("spare")
    room.run_first_period(gateway)
    room.links.cut(["a"], ["b", *room.members])
    room.expect("the takeover", lambda: room.status("spare")["incarnation"])
    time.sleep(3)
    source.set(10, False)
    room.expect("outputs for the open breaker", lambda: (gateway.given() or 0).real > 0.5)
    say("machine a has", room.switched("t"), gateway.flags())
    source.set(10, False, INVALID)
    time.sleep(3)
    stopped = ["t"] + ["gateway"] * (not CONTROL)
    room.stop(*stopped)
    room.links.heal(reset=True)
    room.start(*stopped)
    room.expect("a standby", lambda: room.view("t").status.has_standby)
    time.sleep(12)
    seconds, worst, flags = gateway.watch(6)
    return not seconds, (
        f"the area has {room.switched('spare')}, and valid outputs overload the line for {seconds:.0f} of 6 s"
        f" ({worst:.0%}); {flags}"
    )


main(check)
