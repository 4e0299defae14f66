"""docs/registry.md, "A replica that limps": once its link is mended it "serves again by itself, usually after four seconds",
and one that is "only far away" doesn't limp. That takes "delays of over 25 ms".

One replica's link thins until it limps. It is mended by a detour that is as wide as ever, and 12 ms longer there and back.
With --control the link has those 12 ms from the start.
"""

import time

from harness import CONTROL, main, until
from harness.linked import Linked

DETOUR_S, PATIENCE_S = 0.006, 75


def check():
    c = Linked()
    links = [pair for n in (1, 2) for pair in ((n, 3), (3, n))]
    if CONTROL:
        c.links.set(links, delay=DETOUR_S)
        c.stop(*c.members)
        c.start(*c.members)
    c.wait_healthy()
    time.sleep(4)
    c.links.set(links, rate=100_000)
    c.expect("replica 3 to limp", lambda: (it := c.ping(3)).id and not it.serving)
    c.links.set(links, rate=0, delay=DETOUR_S)
    mended = time.monotonic()
    if until(lambda: c.ping(3).serving and c.health(3)[0] == 200, PATIENCE_S, 0.25):
        return True, f"it serves {time.monotonic() - mended:.0f} s after its link was mended"
    return (
        False,
        f"{PATIENCE_S} s after its link was mended, it doesn't serve, and /health gives {c.health(3)}",
    )


main(check)
