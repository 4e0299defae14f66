"""A fallback that fails must name about the nearest safe exchange.

A sole regulated busbar has a town with an error of 10%, and a battery. Its tap step limits the import of Q.
It is held 0.05 Mvar below its summary's corner of most Q, just outside the set. The control is just inside.
"""

import numpy as np
from harness import CONTROL, TOP, cases, expect, main
from harness.formats import charge_text, meter_text
from harness.networks import stamp
from harness.registry import Registry
from harness.substation import TRANSFORMER, write
from harness.summaries import Summary, must

BAND, SUPPLY, ERROR = [0.99, 1.01], [0.95, 1.05], 0.1
ONE = TRANSFORMER | dict(vk_percent=18.0, tap_step_percent=1.78, tap_min=-9, tap_max=9)
LOAD = 24 + 8j


def check():
    settings = f"interface_voltage_pu = {BAND}\nsupply_voltage_pu = {SUPPLY}\n"
    settings += f"forecast_error.load = {ERROR}\nforecast_error.solar = 0\n"
    load = dict(bus=1, p_mw=LOAD.real - 5, q_mvar=LOAD.imag - 1, scaling=1)
    area = write(TOP / "area/input", [ONE], settings, 20.0, load=[load])
    (area / "profiles.csv").write_text("time\n" + "".join(f"{stamp(t)}\n" for t in range(104)))
    must("summarize", area, "--out", TOP / "summary", "--periods", 1)
    summary = Summary(TOP / "summary")
    top, bottom = (summary.series(summary.extreme(np.array([it])))[0] for it in (1j, -1j))
    held = 0.998 * top + 0.002 * bottom if CONTROL else top - 0.05j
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
    x.close()
    result = expect("a result", lambda: x.results("a").get(1), 30)
    if not result.HasField("nearest_safe"):
        return True, f"the fallback at {held:.2f} MVA passed"
    nearest = complex(result.nearest_safe.p_mw, result.nearest_safe.q_mvar)
    return (
        abs(nearest - held) <= 0.5,
        f"held at {held:.2f} MVA, it names {nearest:.2f} as the nearest safe exchange, though {top:.2f} is certified",
    )


main(check)
