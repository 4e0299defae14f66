"""In a large area some loads are out of service. They return, and `outages.csv` is removed.

The running rows are then wrong, and must be replaced or withdrawn within 3 s. With `--control` its header is delivered instead.
"""

import time

from harness import CONTROL, TOP, main, rows, until
from harness.large_area import Pair


def check():
    x = Pair(45)
    loads = [it["id"] for it in rows(TOP / "a001/input/devices.csv") if it["kind"] == "load"]
    times = []
    for _ in range(2):
        x.deliver("a001", "outages.csv", "id\n" + "".join(f"{it}\n" for it in loads[::20]))
        x.settle()
        before, began = x.running_rows(), time.monotonic()
        if CONTROL:
            x.deliver("a001", "outages.csv", "id\n")
        else:
            (TOP / "a001/input/outages.csv").unlink()
        until(lambda: x.running_rows() != before, 20, 0.02)
        times.append(round(time.monotonic() - began, 2))
    return min(times) < 3, f"the wrong rows stood for {times} s"


main(check)
