"""An area counts on no charge that its stores were never told to take (docs/gateway.md, Outputs).

A battery is to charge in period 0, for period 1. A new device has no point yet, so the gateway shows every output as
invalid, and the battery idles. Its charge comes by file. In `--control` the master is cut off as well.
"""

import time

from harness import CONTROL, PERIOD_S, TOP, Stuck, free_port, iso, main, records, say
from harness.formats import charge_text, rows_if_any
from harness.room import DEVICES, Gateway, Room


def check():
    devices = DEVICES.replace("2.5,0,,,flat", "1,0,,,sun").replace("40,0.5", "1,0.02")
    room = Room(devices=devices)
    lines = (f"{iso(room.first + PERIOD_S * n)},1,{4 if n == 1 else 1.5}\n" for n in range(-2, 130))
    room.deliver("t", "profiles.csv", "time,flat,sun\n" + "".join(lines))
    gateway, points = (
        Gateway(room, "gateway", "t", "t", room.source(), {}),
        TOP / "gateway/points.csv",
    )
    room.stop("gateway")
    points.write_text("".join(it for it in points.open() if ",charge," not in it))
    room.deliver("t", "charge.csv", charge_text(iso(int(room.now())), {"store": 0.02}))
    room.deliver("t", "devices.csv", devices + "roof,4,solar,0.001,0,,,flat,\n")
    room.start("gateway", "t")
    room.wait_for_summaries()
    room.wait_for_summaries()
    room.gate()
    room.expect("a pass", lambda: gateway.shown("result") == 1)
    room.jump_to(room.first + 2)
    time.sleep(4)
    if gateway.given() is not None:
        raise Stuck("the outputs are valid")
    say("the master is told to hold:", gateway.flags())
    if CONTROL:
        gateway.master.port = free_port()
        gateway.master.wire.close()
    result = room.next_result(1, 5, 10)
    told = sum(
        float(it["p_mw"]) / 4
        for it in rows_if_any(TOP / "t/state/outputs/now.csv")
        if (it["time"], it["id"]) == (iso(room.first + PERIOD_S), "store")
    )
    return told < 0.12, (
        f"the result is {records.Verdict.Name(result.verdict)}, and period 1 takes {told:.3f} MWh from a"
        f" battery that has idled at 0.02; the area's alarm is {room.status('t')['alarm']}"
    )


main(check)
