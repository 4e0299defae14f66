"""V8: `explain` says that no gate put an area on fallback, once 10,000 of its events have followed."""

from lib import *


def check():
    exchange = Exchange(periods=4)
    area = ByHand(exchange, "a1")
    exchange.scheduler(["a1"])
    if exchange.gate().schedule.on_fallback != 1:
        raise Stuck("cycle 1 did not put the area on fallback")
    # A meter reading every 5 s makes as many events in 14 hours. Alarms make them faster, 32 to a call.
    for cycle in range(2, 6):
        for call in range(8 if CONTROL else 85):
            alarms = {f"{call % 2}-{n}": "x" for n in range(16)}
            area.client.call(
                "SetAlarms", calls.SetAlarmsRequest(stamp=area.stamp(), alarms=alarms), calls.Done
            )
        area.submit()
        exchange.gate()
    (exchange.top / "a1").rename(exchange.top / "machine")  # Else `explain a1` reads that folder.
    said = exchange.flexgate("explain", "a1", "--config", "flexgate.toml")
    line = next(line for line in said.splitlines() if "No gate" in line or "Why it was" in line)
    return (
        "No gate" not in line,
        f"the gate of cycle 1 put it on fallback, and in cycle 6 explain says: {line}",
    )


main(check)
