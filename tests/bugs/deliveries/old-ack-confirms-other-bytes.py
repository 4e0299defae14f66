"""A revision that was used for other bytes gets 409, and a 200 means that the document is accepted and saved.

A feed follows the manual's recipe for the folder. It has lost count, so its list with the battery's outage has the
number of its last list. The area is stopped for a restart at that time. With `--control` it is running.
"""

import signal
import time

from harness import CONTROL, main, say, until
from harness.one_area import Site
from harness.plant import battery

NAME = "outages@18.csv"


def recipe(folder, text):
    """Its `rm`, its two `put`s, its pause and its `get`. None is no answer."""
    (folder / f"{NAME}.ack").unlink(missing_ok=True)
    (folder / NAME).write_text(text)
    (folder / f"{NAME}.ready").write_text("")
    time.sleep(10)
    return until(lambda: (folder / f"{NAME}.ack").read_text().strip(), 10)


def check():
    x = Site([battery("a", 1.5, 4, 3), battery("b", 1.5, 4, 3)], {0: 2.8})
    folder = x.folder("area") / "input"
    assert x.ack("area", x.deliver("area", "outages.csv", "id\n", 18))[0] == 200
    if not CONTROL:
        x.stop("area", how=signal.SIGTERM)
    answer = recipe(folder, "id\na\n")
    say("the list with the outage got:", answer)
    if not (answer or "").startswith("200"):
        return True, f"its sender got {answer}"
    if not CONTROL:
        x.start("area")
    x.expect("the marker to go", lambda: not (folder / f"{NAME}.ready").exists())
    return x.held("area", "outages.csv") == "id\na\n", (
        f"its sender got {answer!r}, but the list in force is {x.held('area', 'outages.csv')!r},"
        f" and the answer has since become {x.ack('area', NAME)[0]}"
    )


main(check)
