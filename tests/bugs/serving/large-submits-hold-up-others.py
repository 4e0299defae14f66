"""One operator's 127 areas each send one summary of 3.9 MB, within every limit of docs/api.md. Nothing fails.

Each replica can send 100 Mbit/s to the others, by the kernel's own shaping on loopback.
Six other areas are real. They get a forecast 10 s before the gate, and need about a second. --control leaves out the large summaries.
It needs `unshare` and `tc`, and 2 GB of disk.
"""

import threading
import time
from collections import Counter

from harness import CONTROL, Failed, Stuck, calls, expect, main, unix
from harness.hand import Hand
from harness.shaped import Shaped

MBIT, LEAD_S = 100, 10


def check():
    c = Shaped(16, real=6, hands=127, periods=96, clock="[clock]\ncycle_s = 3600")
    to_peers = lambda n: [f"dst 127.0.{n}.0/24", *(f"src 127.0.{m}.{n}/32" for m in c.members)]
    c.shape(f"{MBIT}mbit burst 64k", MBIT * 3750, map(to_peers, c.members))  # A queue of 30 ms.
    c.feed_for(c.first_start)
    c.start(*c.schedulers, *c.real)
    c.expect("the summaries", lambda: all(map(c.has_summary, c.real)))
    hands, outcomes, term = (
        [Hand(c, area).start() for area in c.hands],
        Counter(),
        c.ping(c.leader()).term,
    )
    view = hands[0].view()
    work = [
        (hand, 1 + n % 3, hand.submission(view, 3_900_000))
        for n, hand in enumerate(hands)
        if not CONTROL
    ]

    def send(hand, n, request):
        try:
            hand.client.at(n, "Submit", request, 60)
            outcomes["saved"] += 1
        except Failed as failed:
            outcomes["over the limit" if "over its" in str(failed) else failed.kind] += 1

    senders = [threading.Thread(target=send, args=it, daemon=True) for it in work]
    [it.start() for it in senders]
    time.sleep(1)
    delivered = time.time()
    c.nudge_forecasts()
    time.sleep(LEAD_S)
    c.ask("Close", calls.CloseRequest(cycle=1))
    ended = expect("the cycle to end", lambda: time.sleep(0.3) or c.ended(1), 150)
    [it.join() for it in senders]
    if any(it.poll() is not None for it in c.running.values()):
        raise Stuck("a process has exited")
    took_s = unix(ended.at) - unix(ended.cycle.closed_at)
    facts = f"{took_s:.1f} s after the gate. Terms rose by {c.ping(c.leader()).term - term}. The large ones: {dict(outcomes)}"
    if not ended.HasField("schedule"):
        return False, f"the cycle was skipped {facts}"
    waits = []
    for area in c.real:
        span = calls.Span(first_cycle=1, last_cycle=1, limit=1000)
        events = c.ask("ListEvents", calls.ListEventsRequest(span=span, area=area)).items
        saved = [
            unix(it.at) - delivered
            for it in events
            if it.area and "saved" in it.detail and "version" in it.detail
        ]
        waits += [round(it, 1) for it in saved if it > 0][-1:]
    part = lambda area: c.ask("ReadSetpoints", calls.ReadSetpointsRequest(area=area, cycle=1))
    fallbacks = sum(not part(it).basis.HasField("summary") for it in c.real)
    return (
        not fallbacks,
        f"{fallbacks} of 6 other areas are on fallback, and the rest saved after {waits} s. It was published {facts}",
    )


main(check)
