"""R24 and C4: a second copy doesn't displace a running one.

The active copy is away for 10 s, and then sends heartbeats again, which the leader answers. The
replicas' syncs take 2.5 s, and another area's standby has just appeared, which the leader is logging.
A second copy starts 2 s after the first came back. The control leaves the disks quick.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Failed, Stuck, calls, main
from harness.api import Caller
from harness.linked import Linked


def check():
    c = Linked(hands=2, slow_disks=True)
    c.wait_healthy()
    leader, (area, other) = c.leader(), c.hands
    clients = {it: Caller(c, it) for it in c.hands}

    def claim(area, previous):
        start = calls.StartRequest(area=area, previous=previous, token=random.getrandbits(60))
        try:
            Caller(c, area).at(leader, "Claim", calls.ClaimRequest(start=start), 30)
        except Failed as failed:
            if "another copy runs" not in str(failed):
                raise
            return False
        return True

    def beat(areas, seconds):
        for _ in range(round(seconds / 0.25)):
            for it in areas:
                clients[it].at(leader, "Heartbeat", calls.HeartbeatRequest(area=it, incarnation=1))
            time.sleep(0.25)

    if not (claim(area, 0) and claim(other, 0)):
        raise Stuck("a first claim was refused")
    beat(c.hands, 2)
    beat([other], 10)
    c.slow_disk(c.members, 0 if CONTROL else -2500)
    stamp = calls.Stamp(area=other, incarnation=1, counter=1)
    write = calls.WithdrawRequest(stamp=stamp, cause="new input")
    ThreadPoolExecutor().submit(clients[other].at, leader, "Withdraw", write, 30)
    claim(other, 1)
    beat([other], 1.25)
    back = time.monotonic()
    beat(c.hands, 2)
    heard_s = time.monotonic() - back
    is_granted = claim(area, 1)
    return not is_granted, (
        f"the leader had answered the active copy's last 8 heartbeats, over {heard_s:.1f} s, and a "
        f"second copy's first claim was {'granted' if is_granted else 'refused'}"
    )


main(check)
