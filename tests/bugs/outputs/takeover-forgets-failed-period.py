"""The link between the machines is down over two gates. The first schedule fails, so its period runs on `unscheduled` outputs
that keep the line within its rating, with an alarm. In that period's last 5 minutes, the active machine fails.

The successor must give that period its safest outputs too. `--control` leaves the link up.
"""

import time

from harness import CONTROL, iso, main, until
from harness.formats import meter_text
from harness.pair import running_on_two_batteries


def check():
    x = running_on_two_batteries(peak=1)
    if not CONTROL:
        x.links.cut(["a"], ["b"])
    # A fallback that the line can't carry.
    x.flexgate("admin", "hold", "t", "--note", "tests")
    x.deliver("area", "meter.csv", meter_text(iso(round(x.now(), 3)), 2.5, 0))
    time.sleep(1)
    assert x.verdict(x.gate(1)) == "failed"
    x.flexgate("admin", "release", "t", "--note", "over")
    x.go_to(1, 1)
    x.read()
    x.pass_gate(2)
    x.go_to(1, 11)
    x.read()
    x.show("before", 1)
    x.fail("a")
    x.wait_followed("b")
    x.read()
    time.sleep(5)
    holds = until(lambda: x.loading() < 1.001, 15)
    return bool(holds), (
        f"b tells {x.plant.told(1)}; the line is at {x.loading():.0%}; /health {x.health('b')[0]};"
        f" alarms in the registry: {sorted(set(x.view('t').status.alarms) - {'generous'})}"
    )


main(check)
