"""K9, K11, R23: a fallback that a fed tie section takes past the limits is acknowledged, and then cut down unseen."""

from lib import *

BASE, SECTION, LIMIT = 45.0, 20.0, 50.0


def check():
    exchange = Exchange(periods=4)
    area = ByHand(exchange, "a1", limit=LIMIT)
    exchange.enrol("a2")
    exchange.flexgate("admin", "add-tie", "t1", "--feeder", "a1", "--neighbour", "a2")
    exchange.scheduler(["a1", "a2"])
    # The same metered 65 MW. In the control all of it is in the base.
    declared = fallback(BASE + SECTION if CONTROL else BASE)
    declared.sections["t1"].p_mw = 0.0 if CONTROL else SECTION
    request = calls.DeclareRequest(
        stamp=area.stamp(), fallback=declared, ties_revision=exchange.view("a1").ties_revision
    )
    try:
        area.client.call("Declare", request, calls.Done)
    except RegistryError as error:
        return (
            True,
            f"65 MW was refused, with findings {list(exchange.view('a1').status.findings)}: {kind(error)}",
        )
    held = exchange.admin.setpoints("a1", exchange.gate().cycle.number).periods[0].p_mw
    findings = list(exchange.view("a1").status.findings)
    return held == BASE + SECTION or bool(findings), (
        f"a fallback of {BASE} + {SECTION} MW was acknowledged under limits of {LIMIT}; the schedule holds it at {held} MW, with findings {findings}"
    )


main(check)
