#!/usr/bin/env python3
"""One area hangs on a single line, which is out for the first hour. No generator can reach its bus.

That bus has no voltage, so it can't keep its own limits or the area's supply range. The schedule must not say that
every limit is met. --control leaves the outage out.
"""

import time

from lib import CONTROL, Exchange, Stuck, main

AREA = "a002"


def check():
    exchange = Exchange(areas=4, seed=1)
    exchange.live()
    answer = exchange.gate(exchange.spur_day(AREA, None if CONTROL else (0, 4)))
    if isinstance(answer, str):
        raise Stuck(answer)
    time.sleep(3)  # For the areas' results, and any alarm.
    is_fed = answer.loading[0, -1] > 0
    voltage, price, alarms = (
        abs(answer.voltages[0, -1]),
        answer.prices[0, -1],
        exchange.admin.alarms(),
    )
    stated = {
        name: answer.costs[name] for name in ("overload_mw", "unserved_mw", "voltage_excess_pu")
    }
    print(
        f"first period: its line carries {answer.loading[0, -1]} MVA, and its setpoint is {answer.exchanges[AREA][0]:.4f}"
    )
    print(
        stated,
        "alarms:",
        alarms,
        "its result:",
        [
            line.split("reported ")[1]
            for line in exchange.log(AREA).splitlines()
            if "reported " in line
        ],
    )
    if not is_fed and voltage > 0.5 and not any(stated.values()) and not alarms:
        return (
            False,
            f"a bus that nothing feeds is published at {voltage:.3f} pu and {price:.2f} a MWh, with no violation and no alarm",
        )
    return True, "the bus is fed, or the schedule shows that it isn't"


main(check)
