"""V7: an area that never reports on the schedule in force raises no alarm in the console."""

from lib import *

PATIENCE_S = 75


def check():
    exchange = Exchange(periods=4)
    area = ByHand(exchange, "a1")
    exchange.scheduler(["a1"])
    console = exchange.console()
    for _ in range(2 if CONTROL else 1):  # In the control it misses two results.
        area.submit()
        exchange.gate()
    alarms = until(
        lambda: (
            [it["text"] for it in console("/api/now")["alarms"] if it.get("area") == "a1"]
            or time.sleep(1)
        ),
        PATIENCE_S,
    )
    owed = exchange.view("a1").status.results_owed
    return bool(
        alarms
    ), f"the area owes {owed} results, and its alarms within {PATIENCE_S} s are: {alarms}"


main(check)
