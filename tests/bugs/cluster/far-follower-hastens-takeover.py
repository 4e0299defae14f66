"""R24 and C4: a claim is refused until the active copy has sent no heartbeat for 8 s.

One follower is 0.4 s from the others. Twelve areas send it their last heartbeats, a little apart,
and a second copy of each claims at the leader. The control leaves the link quick.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, calls, expect, main
from harness.api import Caller
from harness.linked import Linked


def check():
    c = Linked(hands=12)
    c.wait_healthy()
    leader = c.leader()
    far = leader % 3 + 1
    pairs = [it for n in c.members for it in ((n, far), (far, n))]
    for delay in [] if CONTROL else [0.1, 0.2, 0.3, 0.4]:
        c.links.set(pairs, delay=delay)
        time.sleep(1)

    def silence(n):
        area = c.hands[n]
        active, second = Caller(c, area), Caller(c, area)

        def claim(client, previous):
            start = calls.StartRequest(area=area, previous=previous, token=random.getrandbits(60))
            request = calls.ClaimRequest(start=start)
            expect("a claim", lambda: [client.at(leader, "Claim", request)], 30)

        claim(active, 0)
        time.sleep(3 + n / 12)
        sent = time.monotonic()
        active.at(far, "Heartbeat", calls.HeartbeatRequest(area=area, incarnation=1))
        time.sleep(6)
        claim(second, 1)
        return round(time.monotonic() - sent, 2)  # A slow machine can only lengthen this.

    spans = sorted(ThreadPoolExecutor(12).map(silence, range(12)))
    return spans[0] >= 8, f"claims were granted {spans} s after an answered heartbeat was sent"


main(check)
