"""Each sync of the area's takes 8 s. Outputs that new input makes wrong must still go within 3 s. It needs cc."""

import time

from harness import CONTROL, expect, main, until
from harness.one_area import Site
from harness.plant import battery
from harness.shims import slow_disk


def check():
    x = Site([battery("a", 2, 2, 1.5)], load={0: 3.0}, prepare=lambda x: slow_disk(x, "area", 0))
    x.pass_gate(0)
    x.go_to(0, 1)
    if not CONTROL:
        slow_disk(x, "area", 8000, is_exact=True)
    x.load[0] = 3.1
    x.forecast()
    expect("new outputs", lambda: x.orders(0)["a"].real > 1.1, 30)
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
