"""The folder `outputs` is read-only from minute 1 to minute 9 of a period in which the battery gives power.

The old rows stay there, and the plant follows them. Once the folder is mended, the next period's result and
outputs must not count on the charge that went meanwhile. With `--control` it stays writable.
As root it needs `setpriv`, so that the area heeds the mode of a folder.
"""

import os
import time

from harness import CONTROL, FLEXGATE, main, yard
from harness.plant import battery


def check():
    x = yard.site([battery("a", 2, 1, 0.62)], load={0: 3.4})
    if os.geteuid() == 0:
        x.stop("area")
        x.launch(
            "area",
            ("setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override", FLEXGATE),
        )
        time.sleep(2)
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    time.sleep(3)
    x.plant.outputs.chmod(0o755 if CONTROL else 0o555)
    x.load |= {0: 3.39, 1: 3.4}
    x.forecast()
    time.sleep(4)
    stood = x.orders(0)
    x.go_to(0, 9)
    time.sleep(2)
    x.plant.outputs.chmod(0o755)
    time.sleep(4)
    x.read_meter()
    x.wait_for_summary(must=False)
    cycle = x.gate(1)
    verdict = x.verdict(cycle)
    time.sleep(3)
    lack = x.plant.overdraft(1)
    x.go_to(1, 11)
    time.sleep(2)
    return lack < 0.005, (
        f"the rows {stood} stood meanwhile; the next schedule {verdict} (on a summary: {x.on_summary(cycle)}), and its rows "
        f"{x.orders(1)} overdraw the battery by {lack:.3f} MWh; at its minute 11 the battery holds "
        f"{x.plant.energy['a']:.3f} MWh, and the line is at {x.loading():.0%}; {yard.signs(x)}"
    )


main(check)
