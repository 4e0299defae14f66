"""The active machine fails. Before the takeover, the standby gets a reading that shows battery y empty, and 2 s later
a sender's late retry of the reading before.

The later reading must stand, as it does in a single copy. `--control` sends the same two while the active copy still runs.
"""

import time

from harness import CONTROL, iso, main
from harness.formats import charge_text
from harness.pair import Pair
from harness.plant import battery


def check():
    x = Pair([battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)], load={0: 3.0})
    reading = lambda: charge_text(
        iso(round(x.now(), 3)), {k: f"{v:.6f}" for k, v in x.plant.energy.items()}
    )

    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    revision = x.put_all("charge.csv", older := reading())
    time.sleep(2)
    if not CONTROL:
        x.fail("a")
    with x.plant.lock:
        x.plant.energy["y"] = 0
    x.put_all("charge.csv", reading())
    time.sleep(2)
    x.put_all("charge.csv", older, revision)
    if CONTROL:
        time.sleep(3)
        x.fail("a")
    x.wait_followed("b")
    holds, line = x.serves("b", 0)
    return holds, f"y is empty; {line}"


main(check)
