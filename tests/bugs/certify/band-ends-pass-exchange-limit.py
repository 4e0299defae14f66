"""The rows of `now.csv` must keep every limit at every voltage of the band, and the limits on the exchange are among them.

A town with a 4 Mvar capacitor may import at most 6 MW and export at most 1 Mvar. Its plan passes both, so its schedule lies at those limits.
Then it is held there, on fallback. The control replays at the middle of the band.
With `--plain` the plant ignores the columns for the band's ends.
"""

import sys

import numpy as np
from harness import CONTROL, TOP, Stuck, cases, expect, main
from harness.formats import charge_text, meter_text
from harness.model import Model
from harness.networks import battery, stamp, town, write_area
from harness.registry import Registry

BAND, MOST_MW, LEAST_MVAR = [1.0, 1.04], 6.0, -1.0
ERRORS = {"forecast_error.load": 0.0, "forecast_error.solar": 0.0}


def start(area):
    x = Registry(["--start", stamp(0)])
    head = 'folder = "input"\nstate = "state"\n'
    x.configure("scheduler", head + "threads = 1\n", "scheduler:one")
    x.deliver("scheduler", "transmission.m", cases.LOADED_PAIR)
    x.deliver("scheduler", "interfaces.csv", "area,bus\na,2\n")
    x.configure(
        "area", f'{head}outputs = "outputs"\narchive = "archive"\n{x.listeners("area")}', "area:a"
    )
    write_area(area, TOP / "area/input")
    reading = f"{MOST_MW - 0.002:.9f}", f"{LEAST_MVAR + 0.002:.9f}"
    x.flexgate("admin", "apply", "area/input", "--base=" + ",".join(reading), "--out", "a.toml")
    x.flexgate("admin", "enrol", "a.toml", "--operator", "o")
    x.deliver("area", "meter.csv", meter_text(stamp(0), *reading))
    x.deliver("area", "charge.csv", charge_text(stamp(0), {"store": 200}))
    x.start("scheduler", "area")
    return x


def check():
    limits = {
        "interface_voltage_pu": BAND,
        "exchange_mw": [-20.0, MOST_MW],
        "exchange_mvar": [LEAST_MVAR, 20.0],
    }
    s = town([battery("store", 3, 4, 3, 400)], ERRORS | limits, periods=104)
    s["profiles"]["demand"] = [1.0] * 104
    s["buses"] = [[0.0, 0.0, 0.9, 1.1], [0.0, 4.0, 0.9, 1.1], [0.0, 0.0, 0.9, 1.1]]
    s["branches"][0][2] = 0.4
    model, found, x = Model(s), [], start(s)
    saved = lambda: x.status("area")["saved"] or {}
    for t, basis in enumerate(["its summary", "fallback"]):
        expect(
            "a summary",
            lambda: (saved().get("quality"), saved().get("cycle")) == ("full", t + 1),
            30,
        )
        if basis == "fallback":
            x.flexgate("admin", "hold", "a", "--note", "maintenance")
        if not (schedule := x.outputs("area", x.close(), 30)):
            raise Stuck(f"the area wrote nothing for cycle {t + 1}")
        if not schedule["schedule_id"]:
            return False, f"the schedule on {basis} did not pass"
        middle = schedule["outputs"][0]
        ends = [middle] * 2 if "--plain" in sys.argv else schedule.get("ends") or [middle] * 2
        for v, given in [(sum(BAND) / 2, middle)] if CONTROL else zip(BAND, ends):
            outputs = np.array([[complex(*it) for it in given]])
            made = model.flow(model.fixed[t : t + 1] + outputs @ model.C, v)[2][0]
            found.append(
                (
                    max(made.real - MOST_MW, LEAST_MVAR - made.imag),
                    f"on {basis} at {v} pu, {made.real:.3f} MW and {made.imag:.3f} Mvar",
                )
            )
    return (
        max(found)[0] <= 1.001e-3,
        f"against limits of {MOST_MW} MW and {LEAST_MVAR} Mvar, outputs that passed exchange: "
        + "; ".join(it[1] for it in found),
    )


main(check)
