"""A variant of backup-seals-cut-list. A writer dies between rows of the next list of outages, and the area rightly refuses the list.

A backup makes a hard link to it, as `cp -al` does, and the area is restarted. The lost outage must still count.
With `--control` the backup copies the file.
"""

import os
import shutil
import signal
import time

from harness import CONTROL, TOP, main, yard
from harness.plant import battery


def check():
    x = yard.site([battery(it, 1, 4, 3) for it in ("a", "b", "broken")], load={0: 2.8})
    x.deliver("area", "outages.csv", "id\nb\nbroken\n")
    time.sleep(2)
    x.pass_gate(0)
    x.go_to(0, 1)
    file = x.folder("area") / "input/outages@900.csv"
    file.write_text("id\nb\n")
    x.expect("a refusal", lambda: "outages.csv" in x.status("area")["refused"])
    (shutil.copy if CONTROL else os.link)(file, TOP / "backup")
    time.sleep(2)
    x.stop("area", how=signal.SIGTERM)
    x.start("area")
    time.sleep(3)
    x.read()
    x.load[0] = 3.6
    x.forecast()
    x.expect("the refusal again", lambda: "outages.csv" in x.status("area")["refused"])
    time.sleep(5)
    x.plant.batteries = x.plant.batteries[:1]
    return "broken" not in x.orders(0), (
        f"the outputs are {x.table('now.csv')}, and the line is at {x.loading():.0%}; {yard.signs(x)}"
    )


main(check)
