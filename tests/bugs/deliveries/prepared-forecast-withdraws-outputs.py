"""A good forecast and its marker were written 7 hours ago, and are renamed into the folder now, twice, during a passed period.

It has just been delivered, so the summary and the outputs must stand. With `--control` it is written now.
"""

import os
import time

from harness import CONTROL, main, yard
from harness.plant import battery


def check():
    x = yard.site([battery("a", 2, 4, 3)], load={0: 2.8})
    x.pass_gate(0)
    x.go_to(0, 1)
    for revision in 900, 901:
        for ending, text in ("", yard.forecast_text(x, -1)), (".ready", ""):
            draft = x.folder("area") / "day-ahead.csv"
            draft.write_text(text)
            os.utime(draft, (time.time() - 7 * 3600 * (not CONTROL),) * 2)
            draft.rename(x.folder("area") / f"input/profiles@{revision}.csv{ending}")
        time.sleep(4)
    uncertified = x.status("area")["uncertified"]
    is_taken = x.ack("area", "profiles@901.csv")[0] == 200
    return is_taken and x.loading() < 1.001 and not uncertified, (
        f"4 s after the delivery: uncertified {uncertified!r}, outputs {x.orders(0)}, "
        f"and the line is at {x.loading():.0%}; {yard.signs(x)}"
    )


main(check)
