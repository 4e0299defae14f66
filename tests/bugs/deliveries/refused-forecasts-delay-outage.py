"""If new input makes the rows wrong, the area replaces or withdraws them within 3 s.

The forecast has 3,000 columns for a week. Its feed has renamed a column, so its last 16 files were refused in the folder, and the
area goes on with the last good one. Then `outages.csv` lists the battery. With `--control` those 16 files were valid.
"""

import random
import time

from harness import CONTROL, Stuck, iso, main, until
from harness.one_area import Site
from harness.plant import battery

COLUMNS, PERIODS, FILES = 3000, 672, 16


def check():
    x = Site([battery("x", 1.5, 4, 3)], {0: 2.5})
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    names = ",".join(f"home{n}" for n in range(COLUMNS))
    cells = ",".join(f"{random.random():.4f}" for _ in range(COLUMNS))
    rows = "".join(f"{iso(x.at(n))},{x.load.get(n, 1)},{cells}\n" for n in range(PERIODS))
    for _ in range(FILES):
        text = f"time,{'factory' if CONTROL else 'works'},{names}\n{rows}"
        answer = x.ack("area", x.deliver("area", "profiles.csv", text), 60)
        if answer[0] != (200 if CONTROL else 422):
            raise Stuck(f"a forecast got {answer}")
    time.sleep(3)
    is_used = lambda: abs(x.orders(0).get("x", 0)) > 0.1
    if not is_used():
        raise Stuck("the battery has no orders")
    x.deliver("area", "outages.csv", "id\nx\n")
    began = time.monotonic()
    until(lambda: not is_used(), 60)
    took = time.monotonic() - began
    return (
        took < 3,
        f"after {FILES} forecasts of {len(text) >> 20} MiB, the battery's rows stood for {took:.1f} s",
    )


main(check)
