"""Each scheduler's downlink has 10 Mbit/s. Ten areas save 3.5 MB each, which can't all cross in time.

Thirty others save 12 kB each, which takes 0.3 s of the link in all. Those must keep their summaries, gate after gate.
With --sudden the links thin just after a quick cycle, while the schedulers still ask for much at once.
--control leaves the links wide. It needs `unshare` and `tc`.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, calls, expect, main
from harness.hand import Hand
from harness.shaped import Shaped

CLOCK = "[clock]\ncycle_s = 25\npublish_within_s = 20\n"
QUICK_CYCLES = int("--sudden" in sys.argv)
THIN_CYCLES = 3


class Exchange(Shaped):
    def address(self, replica, through=None):
        if str(through).startswith("scheduler"):
            return f"127.1.{through[-1]}.{replica}:{self.ports[replica]}"
        return super().address(replica, through)


def check():
    c = Exchange(4, real=0, hands=40, periods=24, clock=CLOCK)
    c.start(*c.schedulers)
    hands, large = [Hand(c, area).start() for area in c.hands], c.hands[2::4]

    def submit(hand):
        size = 3_500_000 if hand.area in large else 12_000
        hand.client.call("Submit", hand.submission(None, size), 40, 10)

    for turn in range(QUICK_CYCLES + THIN_CYCLES):
        if turn == QUICK_CYCLES and not CONTROL:
            c.shape("10mbit", 60_000, [["src 127.1.1.0/24"], ["src 127.1.2.0/24"]])
        cycle = c.cycle().number
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(submit, hands))
        time.sleep(1)
        c.ask("Close", calls.CloseRequest(cycle=cycle))
        if not expect("the cycle's end", lambda k=cycle: c.ended(k), 100).HasField("schedule"):
            return False, f"cycle {cycle} was skipped"
        asks = [calls.ReadSetpointsRequest(area=it, cycle=cycle) for it in c.hands]
        bases = {it.area: c.ask("ReadSetpoints", it).basis for it in asks}
        lost = {area for area, it in bases.items() if not it.HasField("summary")} - set(large)
        if lost:
            return False, f"{len(lost)} of 30 small areas fell back in cycle {cycle}"
    return True, "every small area kept its summary"


main(check)
