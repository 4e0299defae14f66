"""Outputs that have passed keep every limit, and a `charge.csv` in other units is refused.

One battery holds 3 MWh and the other 1.5 kWh, and a feed sends both figures in kWh. The first is out of range, so
that battery idles. The second is believed as 1.5 MWh. With `--most` two more are nearly empty, so the file
looks like one with a stuck gauge. With `--control` the same file is in MWh.
"""

import sys

from harness import CONTROL, main, say
from harness.formats import charge_text, iso
from harness.one_area import Site
from harness.plant import battery
from harness.yardstick import first_period


def check():
    count = 3 if "--most" in sys.argv else 1
    empty = [battery(f"empty{n}", 1.2 / count, 4, 0.0015) for n in range(count)]
    x = Site([battery("full", 1.2, 4, 3), *empty], {0: 3.0})
    factor = 1 if CONTROL else 1000
    held = {name: f"{mwh * factor:g}" for name, mwh in x.plant.energy.items()}
    text = charge_text(iso(round(x.now(), 3)), held)
    say(text.strip(), "\n->", *x.put("area", "charge@500.csv", text, 20))
    x.read_charge = lambda: None
    return first_period(x)


main(check)
