"""`import` dates a series as it is saved, or refuses it. A range counts by its start (docs/inputs.md).

A load peaks at 12:00. With `--hours` its `time` column names hours, and otherwise it has ranges that follow a date.
`--control` has the same ranges with spaces, or the same hours with minutes.
"""

import sys

import pandapower as pp
import pandas as pd
from harness import CONTROL, TOP, main, rows
from harness.processes import flexgate
from pandapower.control import ConstControl
from pandapower.timeseries import DFData


def columns():
    if "--hours" in sys.argv:
        hours = pd.date_range("2027-06-01", periods=24, freq="h")
        return [hours.strftime(it) for it in (["%I:%M %p"] if CONTROL else ["%I %p", "%H Uhr"])]
    clock, mark = lambda n: f"{n // 4:02}:{n % 4 * 15:02}", " - " if CONTROL else "-"
    return [[f"2027-06-01 {clock(n)}{mark}{clock(n + 1)}" for n in range(96)]]


def check():
    wrong = {}
    for n, cells in enumerate(columns()):
        net = pp.create_empty_network()
        pp.create_buses(net, 2, 20.0)
        pp.create_ext_grid(net, 0)
        pp.create_line(net, 0, 1, 1, "NA2XS2Y 1x240 RM/25 12/20 kV")
        pp.create_load(net, 1, 1)
        noon = len(cells) // 2
        frame = pd.DataFrame({"time": cells, "p": [1.0 + (it == noon) for it in range(2 * noon)]})
        ConstControl(net, "load", "p_mw", [0], ["p"], DFData(frame))
        pp.to_json(net, str(TOP / "net.json"))
        start = "--start=2027-06-01T00:00:00Z"
        for more in [start], []:  # The second is for a series that has dates of its own.
            done = flexgate("import", "net.json", f"--out=a{n}", *more, check=False)
            if not done.returncode:
                table = rows(TOP / f"a{n}/profiles.csv")
                peak = max(table, key=lambda it: float(it["p"]))["time"]
                if peak != "2027-06-01T12:00:00Z":
                    wrong[cells[noon]] = peak, done.stderr
                break
    return not wrong, f"peaks that were moved, with any warning: {wrong}"


main(check)
