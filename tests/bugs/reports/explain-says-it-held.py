"""A fallback fails, and the area rightly moves to the nearest safe exchange. `explain` says that it held.

With `--control` nothing is safe, so the area does hold.
"""

import time

from harness import CONTROL, Stuck, main, say
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("a", 2, 2, 1.5)])
    x.flexgate("admin", "hold", "t", "--note", "tests")
    x.load[0] = 5.0 if CONTROL else 3.6
    x.forecast()
    time.sleep(2)
    cycle = x.gate(0)
    if x.verdict(cycle) != "failed":
        raise Stuck("the fallback did not fail")
    held = x.admin.setpoints("t", cycle).periods[0].p_mw
    orders = x.orders(0)
    made = x.plant.flow(0)[0].real
    said = x.flexgate("explain", "t", "--config", "flexgate.toml").stdout
    say(said)
    line = next(it for it in said.splitlines() if it.startswith("Its result"))
    is_false = "held its exchange" in line and orders and abs(made - held) > 0.01
    return (
        not is_false,
        f"fallback {held:.2f} MW, outputs {orders} make {made:.2f} MW; explain: {line[:70]}",
    )


main(check)
