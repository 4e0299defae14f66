"""A list that its sender saw accepted counts, or the area holds. It never goes on with the list before it.

A feed follows the recipe of 0.6.0's manual, which leaves an old `.ack` in place. It has lost count, so its list with the
battery's outage has the number of its last list. The area is stopped at that time, so the feed reads the old 200, which no
program can prevent. The area must then give no summary until the list comes under a new number, through a restart too.
With `--control` it is running, and the feed reads 409.
"""

import signal
import time

from harness import CONTROL, Stuck, main, say, until
from harness.one_area import Site
from harness.plant import battery

NAME, OUTAGE = "outages@18.csv", "id\na\n"


def recipe(folder):
    """Its two `put`s, its pause and its `get`. None is no answer."""
    (folder / NAME).write_text(OUTAGE)
    (folder / f"{NAME}.ready").write_text("")
    time.sleep(10)
    return until(lambda: (folder / f"{NAME}.ack").read_text().strip(), 10)


def check():
    x = Site([battery("a", 1.5, 4, 3), battery("b", 1.5, 4, 3)], {0: 2.8})
    folder = x.folder("area") / "input"
    if (first := x.ack("area", x.deliver("area", "outages.csv", "id\n", 18)))[0] != 200:
        raise Stuck(f"the first list got {first}")
    if not CONTROL:
        x.stop("area", how=signal.SIGTERM)
    answer = recipe(folder)
    say("the list with the outage got:", answer)
    if not (answer or "").startswith("200"):
        return True, f"its sender got {answer}"
    for incarnation in (2, 3):
        if incarnation == 3:
            x.stop("area")
        x.start("area")
        x.expect("its start", lambda n=incarnation: x.view("t").status.incarnation >= n)
        x.expect("the marker to go", lambda: not (folder / f"{NAME}.ready").exists())
        if not until(
            lambda: "outages.csv" in x.status("area")["refused"] and not x.has_summary("t"), 20
        ):
            return False, (
                f"its sender got {answer!r}, but the area goes on with {x.held('area', 'outages.csv')!r}"
            )
    say(*x.put("area", "outages@1-1.csv", OUTAGE, 20))
    return bool(until(lambda: x.has_summary("t"), 30)), (
        f"it held until the list came again, and now refuses {x.status('area')['refused']}"
    )


main(check)
