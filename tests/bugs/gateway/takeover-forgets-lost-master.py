"""Once a master has been linked, time in which no gateway has one leaves the stores unsure (docs/gateway.md).

A pair has a gateway beside each copy, and the master uses the active one's. A battery is to charge in period 0,
for period 1. The control room is cut off in the first minute, so it idles. The active copy and its gateway stop too.
With `--restart` there is no standby, and the area comes back without its gateway. `--control` has the cut alone.
"""

import sys
import time

from harness import CONTROL, PERIOD_S, TOP, free_port, iso, main, records
from harness.formats import rows_if_any
from harness.room import CHARGE, DEVICES, Gateway, Room

IS_PAIR = "--restart" not in sys.argv


def check():
    room = Room(devices=DEVICES.replace("2.5,0,,,flat", "1,0,,,sun").replace("40,0.5", "1,0.02"))
    lines = (f"{iso(room.first + PERIOD_S * n)},1,{4 if n == 1 else 1.5}\n" for n in range(-2, 130))
    room.deliver("t", "profiles.csv", "time,flat,sun\n" + "".join(lines))
    source, inputs = room.source(), {CHARGE: ("charge", "store", 0.02)}
    if IS_PAIR:
        room.add_standby("t", "spare")
        second = Gateway(room, "gateway-b", "spare", "t", source, inputs)
        second.master.port = free_port()
        room.stop("gateway-b")
        room.start("gateway-b")
    gateway = Gateway(room, "gateway-a", "t", "t", source, inputs)
    room.start("t")
    room.wait_for_summaries()
    if IS_PAIR:
        room.start("spare")
    room.run_first_period(gateway)
    drawn, active = -gateway.given().real, "t"
    source.cut(gateway.door)
    if IS_PAIR:
        source.cut(second.door)
    gateway.master.port = free_port()
    gateway.master.wire.close()
    if not CONTROL:
        room.stop("gateway-a")
        room.stop("t")
        if IS_PAIR:
            active = "spare"
        else:
            room.start("t")
    time.sleep(12)
    result = room.next_result(5, 10)
    told = sum(
        float(it["p_mw"]) / 4
        for it in rows_if_any(TOP / active / "state/outputs/now.csv")
        if it["time"] == iso(room.first + PERIOD_S)
    )
    most = 0.02 + drawn * 5.5 / 60  # If the link came back at once.
    return told < most + 0.005, (
        f"the result is {records.Verdict.Name(result.verdict)}, and period 1 takes {told:.3f} MWh from a battery"
        f" that can by then hold {most:.3f}; the area's alarm is {room.status(active)['alarm']}"
    )


main(check)
