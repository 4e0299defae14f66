"""The standby has refused a list, which was cut short on its way there. The active copy has only had a late meter reading.
The operator runs `flexgate handover`.

The outputs must stand. `--control` leaves out the late reading.
The cut list has the revision of the whole one, so it gets 409, and the area must move all the same.
With `--unmarked` it is the next, and has no marker, so the standby stays in doubt, and the handover may fail.
"""

import sys
import time

from harness import CONTROL, iso, main
from harness.formats import meter_text
from harness.pair import running_on_two_batteries


def check():
    x = running_on_two_batteries()
    # A cut list that reached the standby first would make that revision invalid at both copies.
    if (answer := x.ack("a", x.deliver("a", "switching.csv", "branch,closed\n", 7)))[0] != 200:
        return False, f"the active copy answers {answer}"
    if "--unmarked" in sys.argv:
        (x.folder("b") / "input/switching@8.csv").write_text("branch,cl")
        x.expect("its refusal", lambda: "switching.csv" in x.status("b")["refused"])
    elif (answer := x.ack("b", x.deliver("b", "switching.csv", "branch,cl", 7)))[0] != 409:
        return False, f"the standby answers {answer}"
    if not CONTROL:
        x.deliver("a", "meter.csv", meter_text(iso(int(x.now()) - 60), 1.9, 0))
    time.sleep(3)
    x.show("before")
    code, _ = x.run("handover", "a", "--patience", "10")
    time.sleep(15)
    has_moved = code == 0 and x.plant.outputs and x.plant.followed == "b"
    return bool(x.plant.told(0)) and (has_moved or "--unmarked" in sys.argv), (
        f"15 s after the handover's exit {code}, {x.plant.followed} tells {x.plant.told(0)};"
        f" the line is at {x.loading():.0%}; summary current: {x.has_summary('t')}"
    )


main(check)
