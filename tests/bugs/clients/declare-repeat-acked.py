"""K7, R23: the repeat of a refused `Declare` is acknowledged, and the fallback is never saved."""

from lib import *


def check():
    exchange = Exchange(periods=4)
    area = ByHand(exchange, "a1", mw=2.0, limit=50.0)
    exchange.scheduler(["a1"])
    request = calls.DeclareRequest(stamp=area.stamp(), fallback=fallback(70.0))
    if not CONTROL:
        try:
            area.client.call("Declare", request, calls.Done)
            raise Stuck("70 MW was taken under limits of 50")
        except RegistryError as error:
            print("first attempt:", error)
    exchange.enrol("a1", mw=2.0, limit=100.0)  # The administrator widens the connection's limits.
    try:
        area.client.call("Declare", request, calls.Done)
    except RegistryError as error:
        return True, f"the repeat was not acknowledged: {error}"
    held = exchange.admin.setpoints("a1", exchange.gate().cycle.number).periods[0].p_mw
    findings = list(exchange.view("a1").status.findings)
    return (
        held == 70.0,
        f"a fallback of 70 MW was acknowledged, and the schedule holds the area at {held} MW (findings: {findings})",
    )


main(check)
