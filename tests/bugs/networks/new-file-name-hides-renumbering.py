"""A new export has other bus numbers. It comes under a dated name, which `area.toml` then gives.

It must be refused until `devices.csv` has the new numbers, or the outputs be safe. With `--control` it keeps the old name.
"""

import time

from harness import CONTROL, main, mill, yard


def check():
    x = mill.site()
    name = "network.json" if CONTROL else "network-2027-02.json"
    x.deliver("area", name, mill.renumbered())
    x.deliver("area", "area.toml", mill.SETTINGS.replace("network.json", name))
    time.sleep(2)
    x.wait_for_summary(must=False)
    verdict = x.verdict(x.gate(0))
    x.go_to(0, 1)
    time.sleep(3)
    return not x.orders(0) or x.loading() < 1.001, (
        f"{verdict}, outputs {x.table('now.csv')}, and the mill's line is at {x.loading():.0%}; {yard.signs(x)}"
    )


main(check)
