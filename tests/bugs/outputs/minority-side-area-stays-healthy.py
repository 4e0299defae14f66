"""A cut leaves the area with one replica of three, which can do nothing for it. `/health` must fail within about a minute.

With `--control` it is cut off from that replica too.
"""

import time

from harness import CONTROL, main, until
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("a", 2, 2, 1.5)])
    x.stop(2, 3)
    if CONTROL:
        x.links.cut(["area"], [1])
    x.go_to(1, 2)
    x.read_meter()
    began = time.monotonic()
    until(lambda: x.health("area")[0] == 503, 100, 1)
    health, status = x.health("area"), x.status("area")
    return health[0] == 503, (
        f"after {time.monotonic() - began:.0f} s, and two gates' times, /health says {health}; warnings {status['warnings']}, saved {status['saved']}"
    )


main(check)
