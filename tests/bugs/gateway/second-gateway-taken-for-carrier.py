"""W22: once a master has been linked, time with no master makes the area offer less of its stores.

The carrier's host dies in the first minute of period 0, so the battery idles where it should charge. A second gateway
that only brings the meter, made from the same files, is then run for the first time. --control: it has another port.
"""

import shutil
import time

from harness import CONTROL, PERIOD_S, TOP, free_port, iso, main, records
from harness.formats import rows_if_any
from harness.peers import edit_points, forecast, room_that_must_charge
from harness.room import CHARGE, Gateway


def check():
    room = room_that_must_charge()
    gateway = Gateway(room, "gateway", "t", "t", room.source(), {CHARGE: ("charge", "store", 0.02)})
    room.start("t")
    room.run_first_period(gateway)
    drawn = -gateway.given().real
    forecast(room, peak=3.7)  # So that a gap of a few seconds costs period 1 nothing.
    time.sleep(2)
    room.stop("gateway")
    gateway.master.port = free_port()
    shutil.copytree(
        TOP / "gateway", TOP / "gateway-2", ignore=shutil.ignore_patterns("state", "log")
    )
    edit_points(
        "gateway-2", lambda it: {"used": int(it["signal"] in ("online", "meter_p", "meter_q"))}
    )
    if CONTROL:
        config = TOP / "gateway-2/config.toml"
        config.write_text(config.read_text().replace(f":{gateway.port}", f":{free_port()}"))
    room.start("gateway-2")
    time.sleep(12)
    result = room.next_result(5, 10)
    own = rows_if_any(TOP / "t/state/outputs/now.csv")
    told = sum(float(it["p_mw"]) / 4 for it in own if it["time"] == iso(room.first + PERIOD_S))
    most = 0.02 + drawn * 5.5 / 60  # If the carrier came back at once.
    return told < most + 0.005, (
        f"the result is {records.Verdict.Name(result.verdict)}, and period 1 takes {told:.3f} MWh from a battery"
        f" that can by then hold {most:.3f}; the area's alarm is {room.status('t')['alarm']}"
    )


main(check)
