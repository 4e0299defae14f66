"""K16, V5, O11: the console and `status` count a retired area as on fallback, with its MW, for ever."""

import re

from lib import *


def check():
    exchange = Exchange(periods=4)
    stays = ByHand(exchange, "stays")
    if not CONTROL:
        exchange.enrol("gone", 30.0)
    exchange.scheduler(["stays", "gone"])
    console = exchange.console()
    for cycle in 1, 2, 3:
        if cycle == 3 and not CONTROL:
            exchange.flexgate("admin", "retire", "gone", "--note", "substation dismantled")
        stays.submit()
        schedule = exchange.gate().schedule
    if (schedule.areas, schedule.on_fallback) != (1, 0):
        raise Stuck("the schedule is not of one area on its summary")
    stays.submit()

    now, status = console("/api/now"), exchange.flexgate("status")
    shown = [
        it for it in now["exchange"]["areas"] if it.get("held") or it.get("condition") == "fallback"
    ]
    alarms = [it["text"] for it in now["alarms"] if it.get("area") == "gone"]
    counted = int(re.search(r"(\d+) on fallback if the gate closed now", status)[1])
    print("console:", shown, alarms)
    print(*[line for line in status.splitlines() if "Areas:" in line or "gone" in line], sep="\n")
    frozen = exchange.gate().schedule.on_fallback
    return (len(shown), counted) == (frozen, frozen), (
        f"the last gate and the next put {frozen} areas on fallback; the console shows {len(shown)}, and status {counted}"
    )


main(check)
