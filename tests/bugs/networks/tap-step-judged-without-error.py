"""Outputs that passed must let some tap keep the band, at every stated supply and within the stated forecast error.

A sole busbar has a capacitor, a town of 25 MVA with an error of 20%, and a battery. It is held at a certified exchange where the tap step binds.
The town then draws up to 20% more or less. The control has no capacitor, so its power doesn't follow the voltage.
"""

import numpy as np
from harness import CONTROL, TOP, Stuck, cases, expect, main
from harness.formats import charge_text, meter_text
from harness.networks import stamp
from harness.registry import Registry
from harness.substation import TRANSFORMER, replay, write
from harness.summaries import Summary, must

BAND, SUPPLY, ERROR = [0.99, 1.01], [0.95, 1.05], 0.2
ONE = TRANSFORMER | dict(vk_percent=18.0, tap_step_percent=1.78, tap_min=-9, tap_max=9)
LOAD, CAPACITOR = 24 + 8j, 0 if CONTROL else 6


def gap(ends, error):
    """The widest range of supplies that no tap serves, if the battery gives these at the band's ends."""
    low, high = (LOAD + error - 1j * CAPACITOR * v * v - it for v, it in zip(BAND, ends))
    return max(
        min(replay([ONE], tap + 1, BAND[0], low)[0], SUPPLY[1])
        - max(replay([ONE], tap, BAND[1], high)[0], SUPPLY[0])
        for tap in range(-9, 9)
    )


def check():
    settings = f"interface_voltage_pu = {BAND}\nsupply_voltage_pu = {SUPPLY}\n"
    settings += f"forecast_error.load = {ERROR}\nforecast_error.solar = 0\n"
    shunt = dict(bus=1, p_mw=0, q_mvar=-CAPACITOR, vn_kv=20, step=1)
    load = dict(bus=1, p_mw=LOAD.real - 5, q_mvar=LOAD.imag - 1, scaling=1)
    area = write(TOP / "area/input", [ONE], settings, 20.0, load=[load], shunt=[shunt])
    (area / "profiles.csv").write_text("time\n" + "".join(f"{stamp(t)}\n" for t in range(104)))
    must("summarize", area, "--out", TOP / "summary", "--periods", 1)
    summary = Summary(TOP / "summary")
    top, bottom = (summary.series(summary.extreme(np.array([it])))[0] for it in (1j, -1j))
    held = 0.998 * top + 0.002 * bottom
    reading = f"{held.real:.9f}", f"{held.imag:.9f}"

    x = Registry(["--start", stamp(0)])
    head = 'folder = "input"\nstate = "state"\n'
    x.configure("scheduler", head + "threads = 1\n", "scheduler:one")
    x.deliver("scheduler", "transmission.m", cases.LOADED_PAIR)
    x.deliver("scheduler", "interfaces.csv", "area,bus\na,2\n")
    head += f'outputs = "outputs"\narchive = "archive"\n{x.listeners("area")}'
    x.configure("area", head, "area:a")
    x.flexgate("admin", "apply", "area/input", "--base=" + ",".join(reading), "--out", "a.toml")
    x.flexgate("admin", "enrol", "a.toml", "--operator", "o")
    x.deliver("area", "meter.csv", meter_text(stamp(0), *reading))
    x.deliver("area", "charge.csv", charge_text(stamp(0), {"storage:0": 80}))
    x.start("scheduler", "area")
    expect("a summary", lambda: (x.status("area")["saved"] or {}).get("quality") == "full", 30)
    x.flexgate("admin", "hold", "a", "--note", "maintenance")
    schedule = x.outputs("area", x.close(), 30)
    if not (schedule and schedule["schedule_id"]):
        raise Stuck(f"the fallback at {held:.2f} did not pass: {x.results('a')}")
    ends = [complex(*it[0]) for it in schedule.get("ends") or [schedule["outputs"][0]] * 2]
    # Each of the two loads may err in any direction.
    radius = ERROR * (abs(5 + 1j) + abs(LOAD - 5 - 1j))
    worst = max(gap(ends, radius * np.exp(1j * it)) for it in np.radians(range(0, 360, 5)))
    return (
        worst <= 2e-5,
        f"at {held:.2f} MVA, which passed, the widest gap in the supply is {gap(ends, 0):.5f} pu on forecast, and {worst:.5f} pu within its error",
    )


main(check)
