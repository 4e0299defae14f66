"""W25, and the changelog: a handover no longer makes a gateway's outputs invalid.

The gateway is on a host of its own, 300 ms from the machines each way. It repeats its switches' states every 10 s.
The area is moved up to 8 times, around those moments. --control: it is moved midway between them.
"""

import time

from harness import CONTROL, main, say
from harness.peers import Gaps, pool_with_gateway


def check():
    room, source, gateway = pool_with_gateway("ab")
    room.links.set([("far", it) for it in room.machines], delay=0.3)
    gaps = Gaps(gateway)
    for n in range(8):
        room.wait_for_second(5 if CONTROL else 9.6 + n * 3 % 12 / 10 + n // 4 / 10)
        room.pool("move", "t", room.homes()[1], check=True)
        time.sleep(2)
        if gaps.spans:
            time.sleep(4)
            break
    spans = gaps.end()
    say("\n".join(room.log("gateway").splitlines()[-5:]))
    return not spans, f"in {n + 1} moves, the outputs were invalid for {spans}"


main(check)
