"""Of two deliveries the later stands, even if it reached only the standby.

The standby's `state` is wiped, as the manual allows. Before it starts again, an outage of battery y reaches its folder, and not the
active copy's. 20 s later the active machine fails. With `--control` the `state` stays.
"""

import shutil
import time

from harness import CONTROL, main, say
from harness.cut_lists import Y_OUT, move_in, next_period, running_pair


def check():
    x = running_pair()
    x.fail("b")
    if not CONTROL:
        shutil.rmtree(x.state("b"))
    x.plant.out = {"y", "z"}
    move_in(x, "b", Y_OUT)
    time.sleep(1)
    x.boot("b")
    time.sleep(20)
    say("the alarms are", {k: v for k, v in x.view("t").status.alarms.items() if k != "generous"})
    x.fail("a")
    x.wait_followed("b")
    return next_period(x)


main(check)
