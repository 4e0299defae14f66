"""Two of five replicas start at the same moment, and the three healthy ones are left with no leader for good.

The two have empty, full disks (`reserve_mb` stands in for that), so they wait and never join, as documented.
No link is cut. It is a race, so they are started again until it shows. With --control they start 80 ms apart.
"""

import random
import time

from harness import CONTROL, Stuck, calls, main, records, until
from harness.hand import Hand
from harness.linked import Linked

TRY_FOR_S, PATIENCE_S = 100, 20


def check():
    c = Linked(replicas=5, hands=1)
    hand = Hand(c, "h00").start()
    hand.client.call("Submit", hand.submission())
    c.wait_healthy()
    c.members = healthy = [1, 2, 3]
    for n in (4, 5):
        c.wipe(n)
        config = c.folder(n) / "config.toml"
        config.write_text("reserve_mb = 1000000000\n" + config.read_text())

    def takes_a_write():
        return c.admin.at(random.choice(healthy), "SetStanding", order, 1)

    order = calls.SetStandingRequest(
        area="h00", standing=records.STANDING_ACTIVE, note="changes nothing", seen=2**63
    )
    began, starts = time.monotonic(), 0
    while time.monotonic() - began < TRY_FOR_S:
        starts += 1
        c.start(4)
        time.sleep(0.08 if CONTROL else random.uniform(0, 0.004))
        c.start(5)
        time.sleep(0.07)
        if not until(takes_a_write, PATIENCE_S, 0.01):
            if any(c.running[n].poll() is not None for n in healthy):
                raise Stuck("a healthy replica has exited")
            for n in healthy:
                it = c.ping(n)
                print(
                    f"replica {n}: serving={it.serving} leader={it.leader} term={it.term} log={it.last_log_index} committed={it.committed_index}"
                )
            return (
                False,
                f"after double start {starts}, three healthy and connected replicas of five took no write in {PATIENCE_S} s",
            )
        c.stop(4), c.stop(5)
    return True, f"the three served after each of {starts} double starts"


main(check)
