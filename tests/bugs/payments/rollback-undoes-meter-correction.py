"""An area's disk may be rolled back, and a row replaces the one with its date.

A wrong mean comes during a cut, and is corrected later. `state` then goes back to a copy from the cut, while `meter.csv` stays the newest.
The control only restarts the area.
"""

import shutil
import time

from harness import CONTROL, TOP, Stuck, iso, main
from harness.books import Paid


def check():
    site = Paid()
    asked = site.asked(site.pass_gate(0))
    site.read_charge()
    site.send_rows([(site.now(), 1, 0)])
    site.pass_gate(1)
    site.go_to(1)
    site.links.cut(["area"], site.members)
    site.put("area", "meter.csv", f"time,p_mw,q_mvar\n{iso(site.at(1))},1.1,0\n", 20)
    time.sleep(2)
    site.stop("area")
    no_sockets = lambda at, names: [it for it in names if (TOP / at / it).is_socket()]
    shutil.copytree(site.state("area"), TOP / "old", ignore=no_sockets)
    site.links.heal(True)
    site.start("area")
    site.read_charge()
    site.wait_for_summary()
    site.gate(2)
    site.go_to(2)
    site.send_rows([(site.at(1), *asked), (site.at(2), *asked)])
    site.send_rows([(site.now(), *asked)])
    before = site.statement()[0]
    if not float(before["payment"] or 0):
        raise Stuck(f"the correction did not count: {before}")
    site.stop("area")
    if not CONTROL:
        site.wipe("area")
        shutil.copytree(TOP / "old", site.state("area"))
    incarnation = site.view("t").status.incarnation
    site.start("area")
    site.expect("its start", lambda: site.view("t").status.incarnation > incarnation)
    time.sleep(4)
    after = site.statement()[0]
    told = lambda it: f"{it['metered_mw']} MW, paid {it['payment']}"
    return after == before, f"period 0 was corrected to {told(before)}, and now has {told(after)}"


main(check)
