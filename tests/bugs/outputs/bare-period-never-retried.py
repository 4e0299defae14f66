"""A reading shows too little charge for the whole of a passed period, so its outputs are rightly withdrawn.

From minute 5 on, that charge would carry the rest of the period. Readings go on, and the outputs must come back.
With `--control` the battery's later reading differs by 0.1 kWh.
"""

import time

from harness import CONTROL, Stuck, main, yard
from harness.plant import battery


def check():
    x = yard.site([battery("a", 2, 1, 0.6)], load={0: 3.4})
    x.pass_gate(0)
    x.plant.energy["a"] = 0.26
    x.read()
    time.sleep(3)
    if x.orders(0):
        raise Stuck("there are still outputs")
    x.go_to(0, 7)
    x.plant.energy["a"] -= 0.0001 * CONTROL
    x.read()
    time.sleep(25)
    hours = (x.at(1) - x.now()) / 3600
    return x.loading() < 1.001, (
        f"the battery holds {x.plant.energy['a']:.3f} MWh, and the rest of the period needs {1.5 * hours:.3f}; "
        f"the outputs are {x.orders(0)}, and the line is at {x.loading():.0%}; {yard.signs(x)}"
    )


main(check)
