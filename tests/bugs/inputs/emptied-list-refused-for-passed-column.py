"""docs/area.md: "To empty one, deliver only its header." docs/inputs.md lets a column pass that holds a switch's normal position.

A feed exports the switches that are off their normal position, as `branch,closed,normal_position`. That gets 200.
When the last switch is back, the same export is its header alone. The area must take that, and keep its outputs.
--ties: the same for a header-only `ties.csv` with a `local_time`. --control: the column is a `reason`.
"""

import sys
import time

from harness import CONTROL, Stuck, iso, main
from harness.room import Gateway, Room

TIES = "--ties" in sys.argv


def check():
    room = Room(("t", "u") if TIES else ("t",))
    source = room.source()
    room.start(*room.areas)
    gateway = Gateway(room, "gateway", "t", "t", source, {})
    if TIES:
        room.deliver("u", "meter.csv", f"time,p_mw,q_mvar\n{iso(round(room.now()))},1.9,0\n")
        room.deliver("u", "charge.csv", f"time,id,mwh\n{iso(round(room.now()))},store,20\n")
        file, header = "ties.csv", "time,tie,feeder," + ("reason" if CONTROL else "local_time")
        row = f"{iso(round(room.now()) - 5)},hydro,t,16:00"
    else:
        file, header = (
            "switching.csv",
            "branch,closed," + ("reason" if CONTROL else "normal_position"),
        )
        row = "bus:2-4,0,closed"
    if (first := room.ack("t", room.deliver("t", file, f"{header}\n{row}\n", 1)))[0] != 200:
        raise Stuck(f"the file with a row got {first}")
    room.run_first_period(gateway)
    code, text = room.ack("t", room.deliver("t", file, f"{header}\n", 2))
    time.sleep(5)
    return code == 200 and gateway.given() is not None, (
        f"`{header}` got 200 with a row, and alone {code} {text[:130]}; the battery is told {gateway.given()}; {gateway.flags()}"
    )


main(check)
