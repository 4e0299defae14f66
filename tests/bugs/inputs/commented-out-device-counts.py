"""A row of `devices.csv` that a person has commented out must be refused or left out, and not count in full.

The hydro plant is shut down, and its row gets a `#` in front. --control: the row is deleted.
"""

import time

from harness import CONTROL, main
from harness.room import DEVICES, Gateway, Room

ROW = "hydro,3,load,-1,0,,,flat,true\n"


def check():
    room = Room()
    room.start("t")
    gateway = Gateway(room, "gateway", "t", "t", room.source(), {}, "interrogate_every_s = 2")
    room.run_first_period(gateway)
    text = DEVICES.replace(ROW, "" if CONTROL else "# " + ROW)
    answer = room.ack("t", room.deliver("t", "devices.csv", text))
    time.sleep(5)
    seconds, worst, flags = gateway.watch(5)
    return not seconds, (
        f"it got {answer}, and valid outputs overload the line for {seconds:.0f} of 5 s ({worst:.0%}); {flags};"
        f" warnings {list(room.status('t')['warnings'])}"
    )


main(check)
