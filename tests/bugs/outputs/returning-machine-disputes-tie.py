"""A machine that returns becomes the standby, on an old disk too, and disturbs nothing.

The active copy is killed after a tie's switch, and its standby takes over. The tie switches 35 more
times. The first machine then returns. With --control the tie switches only three more times.
"""

import shutil
import time

from harness import CONTROL, iso, main, unix, until
from harness.keyring_steps import pair
from harness.linked import Linked


def add_standby(c, area):
    twin = area + "b"
    shutil.copytree(c.folder(area), c.folder(twin))
    pair(area, twin)
    return twin


def check():
    c = Linked(real=2)
    c.feed_for(unix(c.cycle().start))
    twin, tie = add_standby(c, "a001"), lambda: c.view("a001").ties["t001"]
    has_summaries = lambda: all(map(c.has_summary, c.real))
    c.start(twin, "a002")
    c.expect("summaries", has_summaries)
    c.start("a001")
    c.expect("a standby", lambda: c.view("a001").status.has_standby)
    for n in range(4 if CONTROL else 36):
        feeder = tie().neighbour
        text = f"time,tie,feeder\n{iso(round(time.time(), 3))},t001,{feeder}\n"
        for name in filter(c.running.get, [*c.real, twin]):
            c.deliver(name, "ties.csv", text)
        c.expect("the switch", lambda feeder=feeder: tie().feeder == feeder)
        time.sleep(0.6 if n else 5)
        c.stop(twin)
    time.sleep(4)
    c.expect("summaries", has_summaries)
    c.start(twin)
    is_disputed = until(lambda: tie().disputed, 8)
    holds = not is_disputed or until(has_summaries, 10)
    return bool(holds), (
        f"{feeder} feeds the tie, and the registry says {tie().feeder}; disputed: {tie().disputed};"
        f" summaries: {list(map(c.has_summary, c.real))}; the standby: {c.status(twin)['waiting']}"
    )


main(check)
