"""`Watch` "answers once the view's revision is above `after`".

An area's fallback rests on its neighbour's figure for a section, and the neighbour declares another.
In the control the area declares it itself.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Stuck, calls, iso, main, records
from harness.hand import Hand
from harness.linked import Linked


def check():
    c = Linked(hands=2)
    own, neighbour = (Hand(c, it).start() for it in c.hands)

    def declare(hand, section_mw):
        sections = {"t": records.Exchange(p_mw=section_mw)} if section_mw else {}
        reading = records.Fallback(
            base=records.Exchange(p_mw=2), sections=sections, metered_at=iso(read_at)
        )
        hand.client.call(
            "Declare", calls.DeclareRequest(stamp=hand.stamp(), fallback=reading, whole=True)
        )

    c.ask("AddTie", calls.AddTieRequest(tie="t", feeder=neighbour.area, neighbour=own.area))
    read_at = time.time()
    declare(own, None)
    declare(neighbour, 0.5)
    c.flexgate("admin", "set-feeder", "t", own.area)
    before = own.view()
    request = calls.WatchRequest(area=own.area, after=before.revision, wait_ms=20_000)
    poll = ThreadPoolExecutor().submit(own.client.call, "Watch", request, 40, 30)
    time.sleep(1)
    declare(own if CONTROL else neighbour, 1.5)
    began = time.monotonic()
    after, late_s = poll.result(), time.monotonic() - began
    if after.status.fallback == before.status.fallback:
        raise Stuck("the fallback did not move")
    return late_s < 5, (
        f"the fallback went from {before.status.fallback.p_mw} to {after.status.fallback.p_mw} MW, and the revision "
        f"from {before.revision} to {after.revision}. The waiting poll heard of it after {late_s:.1f} s"
    )


main(check)
