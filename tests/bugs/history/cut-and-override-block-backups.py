"""A leader that is cut off is backed up with an entry that is never committed. The others go on by an override, which loses nothing.

The next backup to that folder must go on. --control gives no override.
"""

import time
from contextlib import suppress

from harness import CONTROL, Failed, calls, main
from harness.hand import Hand
from harness.linked import Linked


def check():
    c = Linked(replicas=3, hands=1)
    hand = Hand(c, "h00").start()
    leader = c.leader()
    others = [n for n in c.members if n != leader]
    c.links.cut([leader], others)
    with suppress(Failed):
        withdrawal = calls.WithdrawRequest(stamp=hand.stamp(), cause="x")
        hand.client.at(leader, "Withdraw", withdrawal, 1)
    c.flexgate("admin", "back-up", c.state(leader), "backup")
    c.wait_healthy(others)
    c.stop_all()
    c.links.heal(reset=True)
    c.start(*others)
    time.sleep(2)
    if CONTROL:
        c.start(leader)
    else:
        c.flexgate("admin", "force-join", c.address(others[0]), "--note", "x")
    c.wait_healthy(others)
    hand.client.call("Submit", hand.submission())
    time.sleep(1)
    done = c.flexgate("admin", "back-up", c.state(others[0]), "backup", check=False)
    return not done.returncode, f"the next backup said: {done.stderr.strip()[-200:]}"


main(check)
