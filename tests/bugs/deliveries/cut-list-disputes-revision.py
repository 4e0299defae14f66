"""A whole list that was accepted goes on counting, though a cut copy of it has reached the standby.

The standby is stopped, and its folder gets only the header, with a marker. With `--control` it gets the whole list.
"""

import time

from harness import CONTROL, main, say, until
from harness.pair import Pair
from harness.plant import battery


def check():
    x = Pair([battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)])
    x.stop("b")
    (x.folder("b") / "input/outages@7.csv").write_text("id\ny\n" if CONTROL else "id\n")
    (x.folder("b") / "input/outages@7.csv.ready").touch()
    say(*x.put("a", "outages@7.csv", "id\ny\n", 20))
    x.wait_for_summary()
    x.start("b")
    x.expect("its answer", (x.folder("b") / "input/outages@7.csv.ack").exists)
    until(lambda: x.status("a")["refused"], 10)
    time.sleep(2)
    return bool(until(lambda: x.has_summary("t"), 15)), f"refused: {x.status('a')['refused']}"


main(check)
