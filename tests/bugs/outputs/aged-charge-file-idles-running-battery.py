"""The feed of `charge.csv` stops for longer than `max_age.charge_s`, here 40 s, during a passed period.

That withdraws the summary. The battery's reading is far under 2 hours old, so its running outputs must stand.
With `--control` it is the meter's feed that ages.
"""

import time

from harness import CONTROL, main, yard
from harness.plant import battery


def check():
    limit = f"max_age.{'meter' if CONTROL else 'charge'}_s = 40"
    x = yard.site([battery("a", 2, 4, 3)], load={0: 2.8}, options=dict(area_config=limit))
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    time.sleep(45)
    return x.loading() < 1.001, (
        f"45 s after a valid reading: uncertified {x.status('area')['uncertified']!r}, outputs {x.orders(0)}, "
        f"and the line is at {x.loading():.0%}; {yard.signs(x)}"
    )


main(check)
