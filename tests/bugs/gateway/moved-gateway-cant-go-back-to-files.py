"""To go back to the output files, run the gateway once with its outputs' `used` at 0 (docs/gateway.md).

The gateway has had a master. It is run once in that way, on a new `state` folder, and the plant then follows the files.
A battery charges in period 0, for period 1. With --control the gateway keeps its `state`.
"""

import csv
import time

from harness import CONTROL, PERIOD_S, TOP, iso, main, records, rows
from harness.formats import charge_text
from harness.room import CHARGE, DEVICES, Gateway, Room


def check():
    room = Room(devices=DEVICES.replace("2.5,0,,,flat", "1,0,,,sun").replace("40,0.5", "1,0.02"))
    lines = (f"{iso(room.first + PERIOD_S * n)},1,{4 if n == 1 else 1.5}\n" for n in range(-2, 130))
    room.deliver("t", "profiles.csv", "time,flat,sun\n" + "".join(lines))
    Gateway(room, "gateway", "t", "t", room.source(), {CHARGE: ("charge", "store", 0.02)})
    room.start("t")
    room.wait_for_summaries()
    time.sleep(3)
    room.stop("gateway")
    points, config = rows(TOP / "gateway/points.csv"), TOP / "gateway/config.toml"
    with (TOP / "gateway/points.csv").open("w") as file:
        table = csv.DictWriter(file, list(points[0]))
        table.writeheader()
        kept = "online", "meter_p", "meter_q"
        table.writerows(it | {"used": int(it["signal"] in kept)} for it in points)
    if not CONTROL:
        config.write_text('state = "new-state"\n' + config.read_text())
    room.start("gateway")
    time.sleep(5)
    room.stop("t")  # As the manual said before.
    room.start("t")
    room.wait_for_summaries()
    room.deliver("t", "charge.csv", charge_text(iso(int(room.now())), {"store": 0.02}))
    room.wait_for_summaries()
    room.wait_for_summaries()
    first = room.gate()
    room.expect("a result", lambda: room.results("t").get(first))
    for minute in 0, 1, 5, 10:
        room.jump_to(room.first + 60 * minute)
        time.sleep(5)
    cycle = room.gate()
    verdict = room.expect("a result", lambda: room.results("t").get(cycle)).verdict
    return verdict == records.VERDICT_PASSED, f"the next result is {records.Verdict.Name(verdict)}"


main(check)
