"""An upgraded area's devices.csv has a `cos_phi` column, so it stays in force as 0.4.0 read it.

A new devices.csv then adds a `Q(U)` column. It gets 200, and nothing names that curve, which is dropped.
The control has no `cos_phi`, and the delivery is refused.
"""

import signal
import time

from harness import CONTROL, main, yard
from harness.last_release import last_release
from harness.plant import battery


def check():
    x = yard.site([battery("a", 2, 4, 3)])
    x.wipe("area")
    x.plant.factory = x.plant.factory | ({} if CONTROL else {"cos_phi": 0.999})
    x.deliver("area", "devices.csv", x.plant.devices_text())
    x.launch("area", (last_release(),))
    time.sleep(12)
    x.read()
    x.wait_for_summary()
    x.stop("area", how=signal.SIGTERM)
    x.start("area")
    time.sleep(3)
    x.plant.factory = x.plant.factory | {"q(u)": "0.95:-1 0.99:1"}
    answer = x.put("area", "devices.csv", x.plant.devices_text(), 20)
    time.sleep(3)
    is_named = "q(u)" in str(x.status("area")) + x.log("area")
    return answer[0] == 422 or is_named, (
        f"PUT answered {answer}; the status or the log names the curve: {is_named}; "
        f"summary: {x.has_summary('t')}; {yard.signs(x)}"
    )


main(check)
