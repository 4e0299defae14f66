"""CHANGELOG: "A scheduler's `GET /outputs/NAME` never gives an earlier cycle's file, and late files raise an alarm".
docs/scheduler.md: "`GET` serves only the last cycle's: it waits up to 3 s for them, and then answers 503".

One of two schedulers is cut off from the replicas, and the other publishes cycle 2. Even once the first has seen
that it reaches no replica, it answers 200 with cycle 1's generators.csv. With --control it isn't cut off.
"""

from harness import CONTROL, Cluster, Stuck, http, main, rows_in, until

CUT = "scheduler-2"


class Pair(Cluster):
    def settings(self, name):
        return self.listeners(name) if name in ("scheduler-1", CUT) else ""


def check():
    x = Pair(areas=1, with_ties=False)
    x.point(CUT, x.addresses(through=CUT))
    x.go_live()
    get = lambda: http(x.api[CUT], "/outputs/generators.csv", x.token(CUT), patience_s=10)
    if not x.outputs(CUT, x.gate()):
        raise Stuck("the scheduler wrote no files")
    if not CONTROL:
        x.links.cut([CUT], x.members)
    x.wait_for_summaries()
    last = x.gate()
    if not until(lambda: x.health(CUT)[0] != 200 or x.outputs(CUT, last, 0.1), 60):
        raise Stuck("it neither has the files nor knows that it is cut off")
    status, text = get()
    cycle = int(rows_in(text)[0]["cycle"]) if status == 200 else None
    return (
        cycle in (None, last),
        f"cycle {last} is published. GET answers {status} with cycle {cycle}. Its /health: {x.health(CUT)}",
    )


main(check)
