"""`import` dates a series rightly, or refuses it (docs/inputs.md).

An hourly series has a column `time` of `PT0H`, `PT1H` and so on. With `--clock` it is `12 AM`, `1 AM`. With `--ranges` it
is quarter-hourly, as `2027-06-01 00:00-00:15`. Its peak is from 06:00 to 07:00. `--control` has full dates.
"""

import csv
import sys

import pandas as pd
from harness.replay import AREA, battery, pp
from harness.script import CONTROL, TOP, main
from harness.summaries import run
from pandapower.control import ConstControl
from pandapower.timeseries import DFData


def label(minute):
    hour, end = minute // 60, minute + 15
    if CONTROL:
        return f"2027-06-01 {hour:02}:{minute % 60:02}"
    if "--ranges" in sys.argv:
        return f"2027-06-01 {hour:02}:{minute % 60:02}-{end // 60:02}:{end % 60:02}"
    if "--clock" in sys.argv:
        return f"{hour % 12 or 12} {'AP'[hour // 12]}M"
    return f"PT{hour}H"


def check():
    net, minutes = pp.create_empty_network(), range(0, 1440, 15 if "--ranges" in sys.argv else 60)
    pp.create_buses(net, 2, 20.0, min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_ext_grid(net, 0)
    pp.create_line_from_parameters(net, 0, 1, 2, 0.3, 0.38, 10, 0.4)
    battery(net, 1, 1, 0.5)
    rows = {"time": map(label, minutes), "p": [5.0 if it // 60 == 6 else 1.0 for it in minutes]}
    ConstControl(net, "load", "p_mw", pp.create_load(net, 1, 1.0), "p", DFData(pd.DataFrame(rows)))
    pp.to_json(net, str(TOP / "net.json"))
    code, said = (
        run("import", TOP / "net.json", "--out", AREA, "--start", "2027-06-01T00:00Z")
        if "--ranges" not in sys.argv
        else run("import", TOP / "net.json", "--out", AREA)
    )
    if code:
        return True, f"it is refused: {said}"
    table = list(csv.reader((AREA / "profiles.csv").open()))[1:]
    peak = max(table, key=lambda it: float(it[1]))[0]
    return (
        "T06:00" in peak,
        f"the peak of 06:00 is at {peak}, in {len(table)} periods. It said: {said}",
    )


main(check)
