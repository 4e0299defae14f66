"""docs/area.md, of `ties.csv`: "A lower one that comes late still dates its earlier switch", and any order gives the same result.

`u` feeds the plant of 1 MW twice in period 0, for 500 s in all. `t`'s feed sends the four switches newest first, as after a
backlog. The statement's plan must move by that share of the plant. --control: they come in order.
"""

import time

from harness import CONTROL, iso, main, unix
from harness.formats import meter_text
from harness.tied import Tied

SWITCHES = [(1, 100, "u"), (2, 400, "t"), (3, 600, "u"), (4, 800, "t")]


def check():
    x = Tied()
    x.start_areas("t", "u")
    x.wait_for_summaries()
    cycle = x.gate()
    x.expect("the results", lambda: all(x.results(it).get(cycle) for it in x.areas))
    x.stop("scheduler")
    plan = lambda: next(x.admin.statement(iso(x.first), iso(x.first + 900), "t")).plan.p_mw
    before, answers = plan(), {}
    x.jump_to(x.first + 910)

    def stamp():
        x.deliver("t", "meter.csv", meter_text(iso(round(x.now(), 3)), 1.9, 0))
        return unix(x.view("t").status.changed_at)

    x.expect("the replicas to stamp by the new time", lambda: stamp() > x.first + 900)
    for n, second, feeder in SWITCHES if CONTROL else SWITCHES[::-1]:
        text = f"time,tie,feeder\n{iso(x.first + second)},hydro,{feeder}\n"
        answers[n] = x.put("t", f"ties@{n}.csv", text, 20)[0]
        time.sleep(1.5)
    for _ in range(3):
        x.flexgate("admin", "skip", x.close(), "--note=a test")
    seconds = (plan() - before) * 900
    return (
        abs(seconds - 500) < 10,
        f"the answers are {answers}, and the plan moved by {seconds:.0f} s of the plant, for a true 500",
    )


main(check)
