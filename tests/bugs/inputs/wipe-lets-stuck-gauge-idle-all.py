"""docs/area.md: an area that has lost `state` "can't use its stores until it gets new readings of them", and a bad gauge idles only its store.

One gauge of three is stuck at 999. The other two charge from 1 to 3 MWh, and the area rightly goes on with them.
It then comes back with an empty `state`, as the manual allows. The two sound batteries must count again once they are read.
--control: it is only restarted.
"""

import time

from harness import CONTROL, Stuck, main
from harness.formats import charge_text, iso
from harness.one_area import Site
from harness.plant import battery


def check():
    stores = [battery(f"b{n}", 0.6, 4, 1) for n in range(3)]
    x = Site(stores)
    who = "area"
    x.stop("scheduler")
    idle = lambda: x.status(who)["warnings"].get("charge.csv", "")

    def send(mwh=3):
        text = charge_text(iso(round(x.now(), 3)), {"b0": 999, "b1": mwh, "b2": mwh})
        if (answer := x.ack(who, x.deliver(who, "charge.csv", text)))[0] not in (200, 202):
            raise Stuck(f"the file got {answer}")
        time.sleep(1)

    for mwh in 1, 1.5, 2, 2.5, 3, 3, 3:
        send(mwh)
    x.expect("the warning", lambda: "b0" in idle())
    if "b1" in idle():
        raise Stuck(f"even before: {idle()}")
    x.stop(who)
    if not CONTROL:
        x.wipe(who)
    x.start(who)
    x.expect("its start", lambda: x.view("t").status.incarnation > 1)
    for _ in range(6):
        send()
    x.expect("the warning", lambda: "b0" in idle())
    return "b1" not in idle(), f"after six more files: {idle()}"


main(check)
