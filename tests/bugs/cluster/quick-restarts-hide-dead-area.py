"""Promise 3: an area that has gone unheard for a minute gets its fallback.

An area dies. 50 s later the replicas are restarted one at a time, each as soon as the last is healthy, the leader last.
--all restarts them together, and the control none. The gate closes 95 s after the death.
"""

import signal
import sys
import time

from harness import CONTROL, calls, main
from harness.linked import Linked
from harness.waiting import expect


def check():
    c = Linked(replicas=3, real=2)
    area = c.real[0]
    c.feed_for(c.first_start)
    c.start(*c.schedulers, *c.real)
    expect("summaries", lambda: all(map(c.has_summary, c.real)), 60)
    c.stop(area)
    died = time.monotonic()
    time.sleep(50)
    leader = c.leader()
    turns = [[n] for n in sorted(c.members, key=lambda n: n == leader)]
    for turn in [] if CONTROL else [c.members] if "--all" in sys.argv else turns:
        c.stop(*turn, how=signal.SIGTERM)
        c.start(*turn)
        c.wait_healthy()
    took = time.monotonic() - died - 50
    time.sleep(max(0, died + 95 - time.monotonic()))
    part = c.ask("ReadSetpoints", calls.ReadSetpointsRequest(area=area, cycle=c.gate()))
    is_named = part.basis.HasField("summary")
    return not is_named, (
        f"the restarts took {took:.1f} s. {area} had been dead for 95 s at the gate,"
        f" and got its {'summary' if is_named else 'fallback'}"
    )


main(check)
