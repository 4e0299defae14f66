"""docs/scheduler.md: supply ranges are given up only where "the grid can't keep" them. Here it can keep them all.

Line 1 is overloaded by 2.3 MVA, by a load that no area can change. Three areas on other lines are proved for
0.95 to 1.05 pu, under their buses' 1.06. They must be scheduled on their summaries. --control: the load is smaller.
--hides: one area, proved for 0.97 to 1.04 pu, can't draw under 110 MW in the coming period, on a line of 100 MVA.
Its meter last read 90 MW. It must stay on its summary, with the overload's alarm. With --control it last read 110.
"""

import sys

from harness.played import Played, bus, grid, line, plant, steady
from harness.script import CONTROL, main
from harness.secure_exchange import case_text


def check():
    if "--hides" in sys.argv:
        buses, lines = [bus(2)], [line(1, 2, 0.02, 100)]
        areas = {"a": (2, 110 if CONTROL else 90, (0.97, 1.04), 115)}
    else:
        buses = [bus(2, 90 if CONTROL else 99, 20), *(bus(n) for n in (3, 4, 5))]
        lines = [line(1, 2, 0.05, 100), *(line(1, n, 0.02, 100) for n in (3, 4, 5))]
        areas = {f"a{n}": (n, 30, (0.95, 1.05), 30) for n in (3, 4, 5)}
    x = Played()
    for name, (_, metered, supply, _) in areas.items():
        x.add(name, (metered, 0), supply=supply)
    case = grid([bus(1, kind=3), *buses], [plant(1, 900)], lines, [20])
    places = "".join(f"{name},{it[0]}\n" for name, it in areas.items())
    x.begin({"transmission.m": case_text(case), "interfaces.csv": "area,bus\n" + places})
    for name, it in areas.items():
        x.submit(name, steady(it[3], less=5, more=5))
    files = x.schedule()
    lost = [
        it for it in areas if not x.admin.setpoints(it, files["cycle"]).basis.HasField("summary")
    ]
    return not lost, f"on fallback: {lost}; alarms: {files['alarms']}"


main(check)
