"""If new input makes the rows wrong, the area replaces or withdraws them within 3 s.

Six weeks of meter rows, one a second, come in two documents. Half a second later `outages.csv` lists the battery.
With `--control` the rows are one a minute.
"""

import time

from harness import CONTROL, Stuck, iso, main, until
from harness.one_area import Site
from harness.plant import battery

WEEK_S, STEP_S = 7 * 86400, 60 if CONTROL else 1


def check():
    x = Site([battery("x", 1.5, 4, 3)], {0: 2.5})
    x.pass_gate(0)
    x.go_to(0, 1)
    now = round(x.now())
    spans = [range(now - n * WEEK_S, now - (n - 3) * WEEK_S, STEP_S) for n in (6, 3)]
    texts = [
        "time,p_mw,q_mvar\n" + "".join(f"{iso(at)},1.{at % 97},0\n" for at in it) for it in spans
    ]
    x.read()
    is_used = lambda: abs(x.orders(0).get("x", 0)) > 0.1
    if not is_used():
        raise Stuck("the battery has no orders")
    for text in texts:
        x.deliver("area", "meter.csv", text)
    time.sleep(0.5)
    x.deliver("area", "outages.csv", "id\nx\n")
    began = time.monotonic()
    until(lambda: not is_used(), 60)
    took = time.monotonic() - began
    return (
        took < 3,
        f"behind two meter files of {len(texts[0]) / 2**20:.0f} MiB, the battery's rows stood for {took:.1f} s",
    )


main(check)
