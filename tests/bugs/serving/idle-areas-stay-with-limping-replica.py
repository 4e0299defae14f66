"""docs/registry.md: a replica that limps "says that it isn't serving", and "its clients move to the other replicas within a few seconds".

One follower's links to the other replicas thin, while twelve areas are idle. Its answers to their heartbeats still say that
it serves, so they stay. An area's replica is the one to which it sends most, by `ss`.
With --control a gate closes meanwhile, so the areas aren't idle.
"""

import re
import subprocess
import time

from harness import CONTROL, main
from harness.fleet import Fleet
from harness.linked import Linked


class Direct(Linked):
    """Only the replicas reach each other through links."""

    def configure(self, name, head, identity=None, addresses=None):
        Fleet.configure(self, name, head, identity, self.addresses())

    def segments(self, area, replica, listing):
        own = (
            it
            for it in listing
            if f"pid={self.running[area].pid}," in it and f" {self.address(replica)} " in it
        )
        return sum(int(count) for it in own for count in re.findall(r"data_segs_out:(\d+)", it))

    def homes(self):
        words = ["ss", "-tinpH", "state", "established"]
        look = lambda: subprocess.check_output(words, text=True).replace("\n\t", " ").splitlines()
        before, _, after = look(), time.sleep(6.2), look()
        sent = lambda area, n: self.segments(area, n, after) - self.segments(area, n, before)
        return [max(self.members, key=lambda n: sent(area, n)) for area in self.real]


def check():
    c = Direct(real=12, hands=30, periods=96)
    c.feed_for(c.first_start)
    c.start(*c.schedulers, *c.real)
    c.expect("summaries", lambda: all(map(c.has_summary, c.real)))
    time.sleep(2)
    before, leader = c.homes(), c.leader()
    slow, c.admin.home = (
        max((n for n in c.members if n != leader), key=before.count),
        c.members.index(leader),
    )
    c.links.set(
        [pair for n in c.members if n != slow for pair in ((n, slow), (slow, n))], rate=300_000
    )
    c.expect("it to limp", lambda: "limping" in c.health(slow)[1])
    if CONTROL:
        c.gate()
    time.sleep(20)
    left = c.homes().count(slow)
    return (
        not left,
        f"{before.count(slow)} areas called replica {slow}, and {left} still do after it has limped for over 20 s",
    )


main(check)
