"""A live area must give, in the dear hours, about what its first schedule counted on, if nothing has changed.

It is an ordinary generated area. Power is cheap for six hours, and then dear for two.
Forecasts never change, and the devices follow their outputs exactly. 0.5.0 gives over nine tenths.
In the control one battery stands for all, so there is nothing to bring level.
"""

import json
import re

from harness import TOP, rows
from harness.processes import flexgate
from harness.quick_day import QuickDay
from harness.script import CONTROL, Stuck, main, say

DEAR, SIZES = range(24, 32), ("p_mw", "q_mvar", "s_mva", "e_mwh")


def price(period):
    return 250 if period in DEAR else 105 if period < DEAR[0] else 100


def check():
    flexgate("generate", "--areas=1", "--seed=3", "--mix=radial", "--buses=120", "--out=fleet")
    folder = TOP / "fleet/areas/a001"
    devices, forecast = rows(folder / "devices.csv"), rows(folder / "profiles.csv")[:96]
    if CONTROL:
        batteries = [it for it in devices if it["kind"] == "battery"]
        sums = {name: str(sum(float(it[name]) for it in batteries)) for name in SIZES}
        one = batteries[0] | sums | {"bus": "2", "soc": "0.5", "profile": ""}
        devices = [it for it in devices if it["kind"] != "battery"] + [one]
    lines = [",".join(devices[0]), *(",".join(it.values()) for it in devices), ""]
    (folder / "devices.csv").write_text("\n".join(lines))
    flexgate("summarize", folder, "--out", "summary")
    plan = [
        it["plan"][0] for it in json.loads((TOP / "summary/summary.json").read_text())["periods"]
    ]

    files = {it: (folder / it).read_text() for it in ("area.toml", "network.m", "devices.csv")}
    settings = files["area.toml"].replace('"a001"', '"t"').replace('"op01"', '"op"')
    files["area.toml"] = re.sub("price_per_mwh = .*", "price_per_mwh = 13", settings)
    row = lambda n: {name: it for name, it in forecast[n % 96].items() if name != "time"}
    day, given = QuickDay(files, row, price, DEAR[-1] + 1), 0
    for period in range(DEAR[-1] + 1):
        day.play(period)
        imports = [it.p_mw for it in day.admin.setpoints("t", period + 1).periods]
        less = [planned - it for planned, it in zip(plan[period:], imports)]
        if period == 0 and (foreseen := sum(less[it] for it in DEAR) / 4) < 10:
            raise Stuck(f"the first schedule counts on only {foreseen:.1f} MWh")
        given += less[0] / 4 * (period in DEAR)
        shares = [mwh / float(day.stores[name]["e_mwh"]) for name, mwh in day.held.items()]
        say(
            period,
            f"charges {min(shares):.2f} to {max(shares):.2f}, MW given:",
            *map(round, less[:10]),
        )
    line = f"it gave {given:.1f} MWh in the dear hours, of {foreseen:.1f} that were foreseen"
    return given > 0.8 * foreseen, line


main(check)
