"""Promise 3: an area that has gone unheard for a minute is stale, so it gets its fallback.

Of three replicas, one follower's links fall to 240 kbit/s, and it gets behind the log, which areas played by hand fill with
the notes of their inputs. A real area saves its summary, and is killed. The gate closes 78 s later, and the schedule still
names that summary. With --control the links are as thin, but the follower has no backlog.
"""

import random
import time

from harness import CONTROL, Stuck, calls, main
from harness.hand import Hand
from harness.linked import Linked

DEAD_FOR_S = 78


def check():
    c = Linked(real=2, hands=6)
    area, leader = c.real[0], c.leader()
    thin = next(n for n in c.members if n != leader)
    sound = [n for n in c.members if n != thin]
    c.feed_for(c.first_start)
    for name in c.schedulers + c.real:
        c.point(name, c.addresses(sound))
    c.start(*c.schedulers, *c.real)
    c.expect("summaries", lambda: all(map(c.has_summary, c.real)))
    hands = [Hand(c, it).start() for it in c.hands]
    for client in c.admin, *(it.client for it in hands):
        client.home = c.members.index(leader)

    c.links.set([it for n in sound for it in ((thin, n), (n, thin))], rate=30_000)
    for hand in [] if CONTROL else hands * 25:
        note = calls.NoteInputsRequest(stamp=hand.stamp(), inputs=random.randbytes(30_000))
        hand.client.call("NoteInputs", note)
    term = c.ping(leader, 5).term
    c.stop(area)
    time.sleep(DEAD_FOR_S)
    if c.ping(leader, 5).term != term:
        raise Stuck("an election has held up the count")
    cycle = c.gate()
    basis = c.ask("ReadSetpoints", calls.ReadSetpointsRequest(area=area, cycle=cycle)).basis
    named = f"its version {basis.summary.version}" if basis.HasField("summary") else "its fallback"
    return not basis.HasField(
        "summary"
    ), f"{DEAD_FOR_S} s after the area was killed, the schedule names {named}"


main(check)
