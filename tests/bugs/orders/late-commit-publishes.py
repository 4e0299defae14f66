"""Every replica loses power while a schedule's entry is being synced, before anyone has been told of it. They return after its deadline.

The cycle should be skipped. --control cuts the power before the entry is written.
"""

import signal
import time

from harness import CONTROL, calls, expect, main, unix
from harness.hand import Hand
from harness.linked import Linked

WITHIN_S = 40


def check():
    clock = f"[clock]\ncycle_s = 3600\npublish_within_s = {WITHIN_S}"
    c = Linked(replicas=3, hands=1, clock=clock, slow_disks=True)
    hand = Hand(c, c.hands[0]).start()
    hand.client.call("Submit", hand.submission())
    # Its first delivery of inputs would otherwise be the entry that is caught.
    c.start("scheduler-1")
    expect("the inputs", lambda: "transmission.m" in c.flexgate("inputs", check=False).stdout, 30)
    c.stop("scheduler-1")
    leader = c.leader()
    c.admin.call("Close", calls.CloseRequest(cycle=1))
    closed, before = time.time(), c.ping(leader).last_log_index
    if not CONTROL:
        c.slow_disk(c.members, 700)
        c.start("scheduler-1")
        expect("the schedule's entry", lambda: c.ping(leader).last_log_index > before, WITHIN_S - 2)
        time.sleep(0.1)
        if any(c.ping(n).committed_index > before for n in c.members):
            return True, "it was committed in time, before the cut"
    for n in c.members:
        c.send(n, signal.SIGSTOP)
    for n in [*c.members, "scheduler-1"]:
        c.stop(n)
    c.slow_disk(c.members, 0)
    time.sleep(closed + WITHIN_S + 10 - time.time())
    c.start(*c.members, "scheduler-1")
    expect("the cycle to end", lambda: c.overview().cycle.number > 1, 30)
    ended, late = c.overview().last_ended, time.time() - closed - WITHIN_S
    if not ended.HasField("schedule"):
        return True, "the cycle was skipped"
    return (
        False,
        f"the schedule was first committed and served {late:.0f} s after its deadline, dated {closed + WITHIN_S - unix(ended.at):.0f} s before it",
    )


main(check)
