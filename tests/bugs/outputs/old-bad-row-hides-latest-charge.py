"""For each store the latest reading counts, and a higher revision with a good row ends a bad row's effect.

The feed exports each battery's last readings. One from 20 minutes ago is blank. The latest is sound, and shows that
the battery, on which the next period counts, is nearly empty. With `--control` the blank row is left out.
With `--twice`, the old row is sound and is there twice.
"""

import sys
import time

from harness import CONTROL, iso, main, say, until
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("a", 1.5, 4, 3)], {0: 2.8})
    x.pass_gate(0)
    say("orders:", x.expect("outputs", lambda: x.orders(0)))
    old = f"{iso(round(x.now()) - 1200)},a,"
    old = f"{old}3\n" * 2 if "--twice" in sys.argv else f"{old}\n"
    with x.plant.lock:
        x.plant.energy["a"] = 0.02
    for revision in 101, 102:
        text = f"time,id,mwh\n{'' if CONTROL else old}{iso(round(x.now(), 3))},a,0.02\n"
        answer = x.put("area", f"charge@{revision}.csv", text, 20)
        say(f"charge@{revision}.csv:", *answer)
        if answer[0] == 422:
            return True, "its sender was told"
        time.sleep(1)
    if until(lambda: x.plant.overdraft(0) < 0.005, 15):
        return True, f"the orders are now {x.orders(0)}"
    lack, status = x.plant.overdraft(0), x.status("area")
    x.go_to(0, 5)
    return False, (
        f"after two answers of 200, {x.orders(0)} overdraws the battery by {lack:.3f} MWh,"
        f" and the line is at {x.loading():.0%}; alarm {status['alarm']}, refused {status['refused']},"
        f" warnings {status['warnings']}, /health {x.health('area')[0]}"
    )


main(check)
