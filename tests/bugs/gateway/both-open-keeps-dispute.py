"""A dispute that a tie's point has raised "ends when either side's point is off".

`u` closes while `t` is still closed, so the tie is disputed. A fault on the section then trips both breakers.
With `--control` only `t`'s breaker opens.
"""

import time
from signal import SIGCONT, SIGSTOP

from harness import CONTROL, main, until
from harness.room import Gateway
from harness.tied import Tied


def check():
    x = Tied()
    sources = {it: x.source() for it in x.areas}
    for area, source in sources.items():
        points = {10: ("tie", "hydro", area == "t")}
        Gateway(x, f"gateway-{area}", area, area, source, points, "interrogate_every_s = 2")
    x.start("t", "u")
    x.wait_for_summaries()
    tie = lambda: x.view("u").ties["hydro"]
    sources["u"].set(10, True)
    x.expect("the dispute", lambda: tie().disputed)
    time.sleep(2)
    at = x.now()
    for (
        n
    ) in x.members:  # So that on a busy machine too, neither area sees the other's report first.
        x.send(n, SIGSTOP)
    for area in ("t",) if CONTROL else ("u", "t"):
        sources[area].set(10, False, at=at)
    time.sleep(2)
    for n in x.members:
        x.send(n, SIGCONT)
    time.sleep(5)
    has_ended = until(lambda: not tie().disputed, 25)
    return bool(
        has_ended
    ), f"{[(it, x.has_summary(it), x.status(it)['uncertified']) for it in x.areas]}"


main(check)
