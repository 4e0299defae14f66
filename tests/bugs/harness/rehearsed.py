"""A load pocket with 34 areas, of which the only flexible one sends its summary last."""

import re
import time

from harness.played import Played, steady
from harness.processes import http
from harness.secure_exchange import NAME, case_text
from harness.waiting import until

SMALL = [f"s{n:02}" for n in range(32)]


def count(x, name):
    found = re.search(
        rf"^flexgate\S*{name}_total (\d+)", http(x.metrics[NAME], "/metrics")[1], re.M
    )
    return int(found[1]) if found else 0


def schedule(case, contingencies, town, late, price, is_first):
    """`town` and `late` are days at bus 2. With `is_first` the late area comes first, and a small one last."""
    x = Played(threads=1)
    days = {"town": town, **{it: steady(0.1, miss_mw=0) for it in SMALL}, "late": late}
    for area, day in days.items():
        errors = (0, 0.1) if area == "town" else (0, 0)
        x.add(area, day[0]["plan"], price if area == "late" else 30, errors)
    x.begin(
        {
            "transmission.m": case_text(case),
            "interfaces.csv": "area,bus\n" + "".join(f"{it},2\n" for it in days),
            "contingencies.csv": "contingency,element,row\n" + contingencies,
        }
    )
    *early, last = ["late", "town", *SMALL] if is_first else days
    for area in early:
        x.submit(area, days[area])
    until(lambda: count(x, "rehearsals"), 5)
    time.sleep(1)
    x.submit(last, days[last])
    files = x.schedule()
    return files, x.setpoints("late", files["cycle"])[0].real, count(x, "resumed")
