"""`passed` counts on no charge that a fault may have kept from a store.

A battery is told to charge in period 0, for period 1. The gateway's links to the control room are down from minute 1,
so the battery idles, and no reading comes. The gate of period 1 closes meanwhile. With `--control` the links stay up.
"""

import time

from harness import CONTROL, PERIOD_S, TOP, free_port, iso, main, records, say
from harness.formats import rows_if_any
from harness.room import CHARGE, DEVICES, METER_P, METER_Q, Gateway, Room


def check():
    room = Room(devices=DEVICES.replace("2.5,0,,,flat", "1,0,,,sun").replace("40,0.5", "1,0.02"))
    lines = (f"{iso(room.first + PERIOD_S * n)},1,{4 if n == 1 else 1.5}\n" for n in range(-2, 130))
    room.deliver("t", "profiles.csv", "time,flat,sun\n" + "".join(lines))
    source = room.source()
    gateway = Gateway(room, "gateway", "t", "t", source, {CHARGE: ("charge", "store", 0.02)})
    room.start("t")
    room.run_first_period(gateway)
    drawn = -gateway.given().real
    room.jump_to(room.first + 60)
    if not CONTROL:
        source.cut(gateway.door)
        gateway.master.port = free_port()
        gateway.master.wire.close()
    for minute in 1, 5, 10:
        room.jump_to(room.first + 60 * minute)
        time.sleep(2)
        source.set(METER_P, 1.5 + drawn)
        source.set(METER_Q, 0.0)
        source.set(CHARGE, 0.02 + drawn * (minute if CONTROL else 1) / 60)
        time.sleep(3)
    say("the gateway's /health is", room.health("gateway"))
    cycle = room.gate()
    result = room.expect("a result", lambda: room.results("t").get(cycle))
    time.sleep(3)
    told = [
        float(it["p_mw"])
        for it in rows_if_any(TOP / "t/state/outputs/now.csv")
        if it["time"] == iso(room.first + PERIOD_S)
    ]
    most = 0.02 + drawn * (15 if CONTROL else 6) / 60  # If the link came back at once.
    return sum(told) / 4 < most + 0.005, (
        f"the result is {records.Verdict.Name(result.verdict)}, and period 1 takes {sum(told) / 4:.3f} MWh from a battery"
        f" that can by then hold {most:.3f}; the area's alarm is {room.status('t')['alarm']}"
    )


main(check)
