"""docs/operations.md: after a restore, an area with a tie has no outputs "until its neighbour runs too".

Since the backup, `u` reported that it took the hydro plant, and then `t` that it took it back. `t` starts first.
--control: `u` does.
"""

from harness import CONTROL, main, until
from harness.tied import Tied


def check():
    x = Tied()
    x.start_areas("t", "u")
    x.wait_for_summaries()
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    for area in "ut":
        x.take_hydro(area)
    x.restore_all()
    for area in "ut" if CONTROL else "tu":
        x.start_areas(area)
        x.expect("its report", lambda: area in x.view(area).ties["hydro"].reports)
    return bool(until(lambda: x.has_summary("t"), 30)), f"/health {x.health('t')}"


main(check)
