"""O10: a retired area stays out of later schedules, also once its certificates are revoked."""

from lib import *


def check():
    exchange = Exchange(periods=4)
    for area, mw in ("stays", 2.0), ("gone", 30.0):
        exchange.enrol(area, mw)
        exchange.identity(area, f"area:{area}")
    exchange.scheduler(["stays", "gone"])
    exchange.flexgate("admin", "retire", "gone", "--note", "substation dismantled")
    if exchange.gate().schedule.areas != 1:
        raise Stuck("retiring did not leave the area out")
    if not CONTROL:
        print(
            exchange.flexgate(
                "admin",
                "revoke",
                "area:gone",
                "--ca",
                "ca",
                "--note",
                "keys no longer needed",
                check=False,
            ).stdout
        )
    ended = exchange.gate()
    if ended.schedule.areas == 1:
        return True, "the retired area is in no later schedule"
    first = exchange.admin.setpoints("gone", ended.cycle.number).periods[0]
    return (
        False,
        f"the retired area is back in the schedule of cycle {ended.cycle.number}, drawing {first.p_mw} MW",
    )


main(check)
