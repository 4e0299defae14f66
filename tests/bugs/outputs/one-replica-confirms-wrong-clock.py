"""The area and the one replica that it reaches at its start are 10 minutes fast.

It must go by the other two once it reaches them. With `--control` every replica is right.
"""

import time

from harness import CONTROL, TOP, main, until
from harness.one_area import Site


def check():
    x = Site([])
    (TOP / "fast").write_text(str(x.offset + 600))
    fast = {"FLEXGATE_CLOCK_OFFSET_FILE": str(TOP / "fast")}
    if not CONTROL:
        x.stop(3)
        x.environment[3] = fast
        x.start(3)
        x.expect("the third replica", lambda: x.ping(3))
    x.stop("area")
    x.environment["area"] = fast
    x.links.cut(["area"], [1, 2])
    x.start("area")
    x.expect("its first look", lambda: x.status("area")["pid"] == x.running["area"].pid)
    time.sleep(8)
    x.links.heal(reset=True)
    warning = until(lambda: x.status("area")["warnings"].get("clock"), 40)
    return bool(warning), f"the area's warning about its clock: {warning}"


main(check)
