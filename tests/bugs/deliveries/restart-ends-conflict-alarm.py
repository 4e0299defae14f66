"""A 409 raises an alarm, which lasts until that file is next accepted.

A feed loses count, and puts `outages@1.csv` in the folder after `outages@50.csv`. Then the area is restarted.
With `--control` it isn't.
"""

import time
from signal import SIGTERM

from harness import CONTROL, Stuck, main, say
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("x", 1.5, 4, 3)], {0: 2.5})
    lists = (50, "id\n"), (1, "id\nx\n")
    answers = [x.ack("area", x.deliver("area", "outages.csv", text, n))[0] for n, text in lists]
    if answers != [200, 409]:
        raise Stuck(f"the lists got {answers}")
    x.expect("the alarm", lambda: x.health("area")[0] == 503)
    say("before:", x.health("area"))
    if not CONTROL:
        x.stop("area", how=SIGTERM)
        x.start("area")
    time.sleep(5)
    health = x.health("area")
    x.wait_for_summary(must=False)
    x.verdict(x.gate(0))
    return health[
        0
    ] == 503, f"/health says {health}, and the battery that is out is told {x.orders(0)}"


main(check)
