"""An area is paid for what its devices deliver, and not for a section that a tie moves.

`u` is asked for about 0.5 MW less than its plan, and its battery does nothing. As the period begins, it gains a plant
of 1 MW from its neighbour. With `--control` the plant stays where it is.
"""

from harness import CONTROL, iso, main, unix
from harness.tied import Tied


def check():
    x = Tied()
    x.start_areas("t", "u")
    x.wait_for_summaries()
    cycle = x.gate()
    x.expect("the result", lambda: x.results("u").get(cycle))
    x.stop("scheduler")
    x.jump_to(x.first)
    if not CONTROL:
        x.take_hydro("u")
    x.jump_to(x.first + 910)
    mw = 2.507 if CONTROL else 1.502  # With the losses.
    rows = "".join(f"{iso(x.first + it)},{mw},0\n" for it in (0, 450, 905))
    x.deliver("u", "meter.csv", "time,p_mw,q_mvar\n" + rows)
    x.expect("the readings", lambda: unix(x.view("u").status.metered_at) > x.first + 900)
    for _ in range(3):
        x.flexgate("admin", "skip", x.close(), "--note=a test")
    metered = lambda: [
        it for it in x.admin.statement(iso(x.first), iso(x.first + 900), "u") if it.metered.p_mw
    ]
    [line] = x.expect("the statement", metered)
    return line.payment < 1, f"it is paid {line.payment:.2f}, at {line.metered.p_mw} MW"


main(check)
