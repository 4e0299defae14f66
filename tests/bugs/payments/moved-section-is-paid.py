"""An area is paid for what its devices deliver, and not for a section that a tie moves.

`u` is asked for about 0.5 MW less than its plan, and its battery does nothing. As the period begins, it gains a plant
of 1 MW from its neighbour. With `--control` the plant stays where it is.
With `--halfway` it gains the plant in the middle of the period, and an administrator reports that after the period.
"""

import sys

from harness import CONTROL, iso, main, unix
from harness.formats import meter_text
from harness.tied import Tied

HALFWAY = "--halfway" in sys.argv and not CONTROL


def stamp(x):
    x.deliver("t", "meter.csv", meter_text(iso(round(x.now(), 3)), 1.9, 0))
    return unix(x.view("t").status.changed_at)


def check():
    x = Tied()
    x.start_areas("t", "u")
    x.wait_for_summaries()
    cycle = x.gate()
    x.expect("the result", lambda: x.results("u").get(cycle))
    x.stop("scheduler")
    x.jump_to(x.first)
    if not CONTROL and not HALFWAY:
        x.take_hydro("u")
    x.jump_to(x.first + 910)
    if HALFWAY:
        x.expect("the replicas to stamp by the new time", lambda: stamp(x) > x.first + 900)
        x.flexgate("admin", "set-feeder", "hydro", "u", "--at", iso(x.first + 450))
    mw = lambda at: 2.507 if CONTROL or HALFWAY and at <= 450 else 1.502  # With the losses.
    rows = "".join(f"{iso(x.first + it)},{mw(it)},0\n" for it in (0, 450, 905))
    x.deliver("u", "meter.csv", "time,p_mw,q_mvar\n" + rows)
    x.expect("the readings", lambda: unix(x.view("u").status.metered_at) > x.first + 900)
    for _ in range(3):
        x.flexgate("admin", "skip", x.close(), "--note=a test")
    metered = lambda: [
        it for it in x.admin.statement(iso(x.first), iso(x.first + 900), "u") if it.metered.p_mw
    ]
    [line] = x.expect("the statement", metered)
    return (
        line.payment < 1,
        f"it is paid {line.payment:.2f}, at {line.metered.p_mw} MW, for a plan of {line.plan.p_mw}",
    )


main(check)
