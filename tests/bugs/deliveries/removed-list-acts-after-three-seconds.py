"""In a large area some loads are out of service. They return, and a plain `outages.csv` with only its header is renamed in.

The running rows are then wrong. That file is refused, and they must be withdrawn within 3 s. With `--control` it is numbered.
"""

import time

from harness import CONTROL, TOP, main, until
from harness.formats import rows_in
from harness.large_area import Pair


def check():
    x = Pair(45)
    loads = [it["id"] for it in rows_in(x.held("a001", "devices.csv")) if it["kind"] == "load"]
    times = []
    for _ in range(2):
        x.deliver("a001", "outages.csv", "id\n" + "".join(f"{it}\n" for it in loads[::20]))
        x.settle()
        before, began = x.running_rows(), time.monotonic()
        if CONTROL:
            x.deliver("a001", "outages.csv", "id\n")
        else:
            x.drop_plain("a001", "outages.csv", "id\n")
        until(lambda: x.running_rows() != before, 20, 0.02)
        times.append(round(time.monotonic() - began, 2))
        if not CONTROL:
            x.expect(
                "advice", lambda: "deliver" in x.status("a001")["refused"].get("outages.csv", "")
            )
            (TOP / "a001/input/outages.csv").unlink()
    return min(times) < 3, f"the wrong rows stood for {times} s"


main(check)
