"""The forecast starts at the open cycle. During a passed period that needs the battery, a small solar plant's `p_mw` is raised by 1%.

The line must stay within its rating. With `--control` the devices are delivered unchanged.
"""

import time

from harness import CONTROL, iso, main
from harness.one_area import Site
from harness.plant import battery


def forecast(x, first):
    rows = (f"{iso(x.at(n))},{x.load.get(n, 1.0)},0.1\n" for n in range(first, 130))
    x.deliver("area", "profiles.csv", "time,factory,sun\n" + "".join(rows))


def devices(x, mw):
    x.deliver("area", "devices.csv", x.plant.devices_text() + f"roof,2,solar,{mw},0.3,,,,,sun,,\n")


def check():
    x = Site(
        [battery("a", 2, 4, 3)], load={0: 3.0}, prepare=lambda x: (devices(x, 0.1), forecast(x, -2))
    )
    x.pass_gate(0)
    x.go_to(0, 2)
    forecast(x, 1)
    time.sleep(2)
    devices(x, 0.1 if CONTROL else 0.101)
    time.sleep(4)
    # The harness's plant leaves out the 0.01 MW of sun.
    return (
        x.loading() < 1.01,
        f"now.csv {x.table('now.csv')}; the line is at {x.loading():.0%}; alarm {x.status('area')['alarm']}",
    )


main(check)
