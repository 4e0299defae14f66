"""A forecast may drop the running period's row.

No fault. A sender renames in two routine forecasts, one straight after the other. Both start with the next period, and no
figure changes. It does so twelve times. The running period's outputs must stand. With `--control` they are 50 ms apart.
"""

import time

from harness import CONTROL, iso, main
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("x", 2, 4, 3)], {0: 3.0})
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    folder = x.folder("area") / "input"
    for turn in range(12):
        time.sleep(0.5)
        for n in 0, 1:
            lines = (f"{iso(x.at(it))},1.0,0,0.5\n" for it in range(1, 131 + 2 * turn + n))
            (folder / f".queued-{n}").write_text("time,factory,sun,half\n" + "".join(lines))
        time.sleep(0.2)
        for n in 0, 1:
            name = f"profiles@{900 + 2 * turn + n}.csv"
            (folder / f".queued-{n}").rename(folder / name)
            (folder / f"{name}.ready").touch()
            if CONTROL:
                time.sleep(0.05)
    time.sleep(5)
    return x.ack("area", name)[0] == 200 and x.loading() < 1.001, (
        f"it tells {x.orders(0)}, the line is at {x.loading():.0%}; alarm {x.status('area')['alarm']}"
    )


main(check)
