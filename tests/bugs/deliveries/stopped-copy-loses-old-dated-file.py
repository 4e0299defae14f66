"""A file that is renamed in replaces the last one, and stays in force through a restart.

An outage of battery y is prepared. Another list then reaches both copies. The active copy is stopped for a moment,
and the prepared file is moved in there, with its date. `--control` dates it at its delivery.
"""

import signal
import time

from harness import CONTROL, main, say
from harness.cut_lists import Y_OUT, Z_OUT, move_in, next_period, running_pair


def check():
    x = running_pair()
    prepared = time.time()
    time.sleep(7)
    x.deliver("area", "outages.csv", Z_OUT)
    time.sleep(4)
    x.stop("a", how=signal.SIGTERM)
    x.plant.out = {"y", "z"}
    move_in(x, "a", Y_OUT, None if CONTROL else prepared)
    x.boot("a")
    for second in range(1, 21):
        time.sleep(1)
        if second in (2, 5, 10, 20):
            say(
                f"after {second} s, a holds {x.held('a', 'outages.csv')!r}, and says {x.complaints('a')}"
            )
    return next_period(x)


main(check)
