"""docs/drills.md: while a majority of the replicas is healthy, a gate's results take at most 2 s longer than with no fault.

Of three replicas, one follower's disk hangs just before a gate. Each follower has its turn, since only the areas that
call that one are held up. With --control no disk hangs.
"""

import time

from harness import CONTROL, main, unix
from harness.linked import Linked


def check():
    c = Linked(real=12, slow_disks=True)
    c.feed_for(c.first_start)
    c.start(*c.schedulers, *c.real)

    def results_s(hung):
        c.wait_healthy()
        c.admin.home = c.members.index(c.leader())
        c.expect("summaries", lambda: time.sleep(0.5) or all(map(c.has_summary, c.real)))
        c.slow_disk(hung, 99999)
        began, cycle = time.monotonic(), c.gate()
        c.expect("results", lambda: all(it.last_report.cycle == cycle for it in c.overview().areas))
        took = time.monotonic() - began
        c.slow_disk(hung, 0)
        c.feed_for(unix(c.cycle().start))
        return took

    results_s([])
    usual, leader = results_s([]), c.leader()
    worst = max(results_s([] if CONTROL else [n]) for n in c.members if n != leader)
    return (
        worst <= usual + 2,
        f"the last result came {worst:.2f} s after the gate, and {usual:.2f} s with no fault",
    )


main(check)
