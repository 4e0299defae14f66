"""V6, V1, O4: a console whose own certificate is revoked says that the registry has no leader, and still serves charts."""

from lib import *


def check():
    exchange = Exchange(periods=4)
    ByHand(exchange, "a1").submit()
    console = exchange.console("viewer:control-room")
    port, token = exchange.console_at
    charts = f"/api/area/charts?digest={exchange.view('a1').status.basis.summary.digest}"
    console("/api/now"), console(charts + "&period=0")
    if not CONTROL:
        exchange.flexgate(
            "admin", "revoke", "viewer:control-room", "--ca", "ca", "--note", "rotated"
        )
    now = console("/api/now")
    exchange.wait_for_replicas()
    false = [
        it["text"]
        for it in now["alarms"]
        if "no leader" in it["text"] or "not answering" in it["text"]
    ]
    code = http(port, charts + "&period=1", token)[0]
    print("error:", now["error"], "| alarms:", false, "| a summary's charts:", code)
    return not false and (
        CONTROL or code != 200
    ), f"with every replica serving, {len(false)} alarms say otherwise; charts answer {code}"


main(check)
