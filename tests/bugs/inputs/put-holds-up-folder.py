"""Each sync takes 4 s. While a meter reading is being PUT, a forecast comes by the folder. It needs cc."""

import threading
import time

from harness import CONTROL, iso, main, until
from harness.one_area import Site
from harness.plant import battery
from harness.shims import slow_disk


def check():
    x = Site([battery("a", 2, 2, 1.5)], load={0: 3.0}, prepare=lambda x: slow_disk(x, "area", 0))
    x.pass_gate(0)
    x.go_to(0, 1)
    slow_disk(x, "area", 4000, is_exact=True)
    reading = f"time,p_mw,q_mvar\n{iso(round(x.now(), 3))},1.9,0\n"

    if CONTROL:
        x.deliver("area", "meter.csv", reading)
    else:
        threading.Thread(target=x.put, args=("area", "meter.csv", reading, 10), daemon=True).start()
    time.sleep(0.5)
    x.load[0] = 4.5  # More than the line and the battery together can carry.
    x.forecast()
    began, loading = time.monotonic(), x.loading()
    until(lambda: not x.orders(0), 30)
    took = time.monotonic() - began
    return (
        took < 4.5,
        f"outputs that load the line to {loading:.0%} stood for {took:.1f} s after the forecast",
    )


main(check)
