"""An earlier application is enrolled while the area's summary is current.

The summary holds for supply voltages of 0.99 to 1.01. Which range does the schedule keep?
"""

import json
import shutil
import time

from lib import CONTROL, Exchange, expect, main, rows, say

NARROW = [0.99, 1.01]


def trial():
    x = Exchange(ties=False)
    file = x.top / "a001/input/area.toml"
    lines = [
        it for it in file.read_text().splitlines(True) if not it.startswith("supply_voltage_pu")
    ]

    def state(supply):
        x.deliver("a001", "area.toml", f"supply_voltage_pu = {supply}\n" + "".join(lines))
        x.enrol("a001")

    state([0.9, 1.1])
    shutil.copy(x.top / "a001/application.toml", x.top / "earlier.toml")
    state(NARROW)
    x.go_live()
    x.cycle()
    x.feed()
    time.sleep(0.5)
    x.await_summaries()
    operator = x.status_of("a001").operator
    x.run(
        "admin",
        "enrol",
        "a001/application.toml" if CONTROL else "earlier.toml",
        "--operator",
        operator,
        quiet=False,
    )
    time.sleep(2)
    version = x.status_of("a001").last_version
    cycle, schedule = x.gate()
    named = x.admin.setpoints("a001", cycle).basis.summary.version
    if not named:
        return True, "the summary went stale with its terms"
    outputs = x.top / "s1/outputs/schedule.json"
    expect("the outputs", lambda: json.loads(outputs.read_text())["cycle"] == cycle)
    bus = next(
        int(it["bus"]) for it in rows(x.top / "s1/input/interfaces.csv") if it["area"] == "a001"
    )
    volts = next(
        it["voltage_pu"] for it in json.loads(outputs.read_text())["buses"] if it["bus"] == bus
    )
    low, high = version.terms.supply_voltage_pu.low, version.terms.supply_voltage_pu.high
    outside = sum(not low - 1e-4 <= it <= high + 1e-4 for it in volts)
    expect("the result", lambda: x.status_of("a001").last_report.cycle == cycle)
    say("a001's result:", str(x.status_of("a001").last_report.verification).strip())
    say("voltage_excess_pu:", json.loads(outputs.read_text())["costs"].get("voltage_excess_pu"))
    x.run("audit", schedule, quiet=False)
    line = (
        f"schedule {cycle} names version {named}, which holds for {low} to {high} pu, and has its bus at "
        f"{min(volts):.4f} to {max(volts):.4f} pu: outside in {outside} periods"
    )
    return outside == 0, line


main(trial)
