"""Y5: for one hung copy, the gateway says "hold" and the pool's stream says "keep to the last rows".

An area in a pool of one machine needs its battery, since its hydro plant is off. Its machine hangs for 12 s.
One reader follows the gateway, and one the stream, each by its page. --control: nothing hangs.
"""

import signal
import time

from harness import CONTROL, main
from harness.peers import given_in, pool_with_gateway
from harness.room import loading


def check():
    room, source, gateway = pool_with_gateway("a")
    follower = room.follow()
    streamed = lambda: given_in(follower.rows.get("t"), room.first)
    source.set(10, False)
    room.expect(
        "outputs", lambda: all((it or 0).real > 0.5 for it in (gateway.given(), streamed()))
    )
    if not CONTROL:
        room.signal("a", signal.SIGSTOP)
    apart_s = 0
    for _ in range(120):
        time.sleep(0.1)
        told = gateway.given(), streamed()
        apart_s += 0.1 * ((told[0] is None) != (told[1] is None))
    loads = [f"{loading(it or 0j, False):.0%}" for it in told]
    return (
        apart_s < 3,
        f"they differed for {apart_s:.1f} s: gateway and stream give {told}, and load the line to {loads}",
    )


main(check)
