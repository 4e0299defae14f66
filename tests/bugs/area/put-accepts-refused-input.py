"""PUT must answer 422, and change nothing, for a meter row that is refused or a forecast that is too short."""

import json
import time

import lib


def check(exchange):
    x = exchange([lib.battery("a", 2, 2, 1)])
    faults = []
    meters = {"in kW": (0, 1000), "a day ahead": (86400, 1), "three hours old": (-10800, 1)}
    for name, (ahead, scale) in meters.items():
        ahead, scale = (0, 1) if lib.CONTROL else (ahead, scale)
        p_mw = 1.1 + 0.1 * len(faults)
        code, _ = x.http(
            "PUT",
            "/inputs/meter.csv",
            f"time,p_mw,q_mvar\n{lib.iso(x.now() + ahead)},{p_mw * scale},0\n",
        )
        time.sleep(1.5)
        refused = json.loads(x.http("GET", "/status")[1])["refused"]
        x.say(f"meter {name}: {code}, refused {refused}, fallback {x.view().status.fallback.p_mw}")
        if code == 200 and "meter.csv" in refused:
            faults.append(f"a meter row {name} got 200 and was then refused")
        x.read()
    code, _ = x.http(
        "PUT", "/inputs/profiles.csv", x.forecast_text(last=120 if lib.CONTROL else 90)
    )
    time.sleep(2)
    status = x.status()
    x.say(
        f"short forecast: {code}, refused {status['refused']}, uncertified {status['uncertified']}"
    )
    if not lib.until(x.has_summary, 3):
        faults.append(
            f"a forecast of 90 periods got {code}, displaced the good one, and left no summary"
        )
    return not faults, "; ".join(faults) or "every answer was true"


lib.main(check)
