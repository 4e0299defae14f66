#!/usr/bin/env python3
"""`check` must accept 0.1.0's summaries of a street grid of 626 buses and of single feeders. 0.1.0 proves each of them again.

The control has a grid of 401 buses, and feeders of 1,000.
"""

from lib import *


def street_grid(side):
    count = side * side
    pairs = [(i, i + 1) for i in range(count) if (i + 1) % side] + [
        (i, i + side) for i in range(count - side)
    ]
    s = town([], {"interface_voltage_pu": [1.01, 1.03]}, periods=2)
    s["profiles"]["sun"] = [0.7, 0.8]
    s["buses"] = [[0.0, 0.0, 0.95, 1.07]] * (count + 1)
    s["branches"] = [[1, 2, 0.01, 0.2, 0.0, 40.0, 0.0, 0.0]] + [
        [a + 2, b + 2, 0.1, 0.065, 0.0, 15.0, 0.0, 0.0] for a, b in pairs
    ]
    s["devices"] = [
        dict(id=f"house{i}", bus=i + 2, kind="load", p_mw=4 / count, q_mvar=1 / count)
        for i in range(count)
    ]
    s["devices"] += [
        dict(
            id=f"roof{i}", bus=i + 2, kind="solar", p_mw=20 / count, q_mvar=7 / count, profile="sun"
        )
        for i in range(0, count, 2)
    ]
    return s


def test(folder, is_control):
    old, refused = os.environ["OLD_FLEXGATE"], 0
    errors = {"forecast_error.load": 0.05, "forecast_error.solar": 0.1}
    for name, s in [
        ("grid", street_grid(20 if is_control else 25)),
        ("feeder", feeder(1000 if is_control else 2600, 0.02)),
        ("feeder with errors", feeder(1000 if is_control else 1900, 0.02, errors)),
    ]:
        area, summary = folder / name / "area", folder / name / "summary"
        write_area(s, area)
        must("summarize", area, "--out", summary, "--periods", 2, "--threads", 1, program=old)
        must("check", area, "--summary", summary, program=old)
        code, text = run("check", area, "--summary", summary)
        refused += code != 0
        print(f"{name}, {len(s['buses'])} buses: {text}")
    return refused > 0, f"this release refuses {refused} of 3 summaries that 0.1.0 made and proves"


main(test)
