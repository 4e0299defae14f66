"""`import` dates a series as it is saved: in UTC, unless it has an offset or is SimBench's.

An hourly load peaks at 12:00 UTC. Each frame says so in a usual way. `--control` has only the index.
"""

import pandapower as pp
import pandas as pd
from harness import CONTROL, TOP, main, rows
from harness.processes import flexgate
from pandapower.control import ConstControl
from pandapower.timeseries import DFData

HOURS = pd.date_range("2027-06-01", periods=24, freq="h")
BERLIN = HOURS.tz_localize("UTC").tz_convert("Europe/Berlin")
FRAMES = {
    "a zoned index, and its clock times in `time`": ({"time": BERLIN.tz_localize(None)}, BERLIN),
    "`time` as 01.06.2027 00:00": ({"time": HOURS.strftime("%d.%m.%Y %H:%M")}, None),
    "`time` as 01.06.2027 00:00:00": ({"time": HOURS.strftime("%d.%m.%Y %H:%M:%S")}, None),
    "`time` in seconds": ({"time": [int(it.timestamp()) for it in HOURS]}, None),
    "`Time`": ({"Time": HOURS}, None),
}


def check():
    wrong = {}
    for n, (name, (columns, index)) in enumerate(
        ({"": ({}, BERLIN)} if CONTROL else FRAMES).items()
    ):
        net = pp.create_empty_network()
        pp.create_buses(net, 2, 20.0)
        pp.create_ext_grid(net, 0)
        pp.create_line(net, 0, 1, 1, "NA2XS2Y 1x240 RM/25 12/20 kV")
        pp.create_load(net, 1, 1)
        frame = pd.DataFrame(columns | {"p": [1.0 + (it == 12) for it in range(24)]}, index)
        ConstControl(net, "load", "p_mw", [0], ["p"], DFData(frame))
        pp.to_json(net, str(TOP / "net.json"))
        start = "--start=2027-06-01T06:00:00Z"
        done = flexgate("import", "net.json", f"--out=a{n}", start, check=CONTROL)
        if not done.returncode and "controller" not in done.stdout + done.stderr:
            peak = max(rows(TOP / f"a{n}/profiles.csv"), key=lambda it: float(it["p"]))["time"]
            if peak != "2027-06-01T12:00:00Z":
                wrong[name] = peak[11:16]
    return not wrong, f"with no warning, the peak of 12:00 was moved to: {wrong}"


main(check)
