#!/usr/bin/env python3
"""A regulated substation whose transformer has no rating, under a stock case's limits of 999 MW and Mvar, must get a summary.

The control rates the transformer at 40 MVA.
"""

from lib import *


def test(folder, is_control):
    s = town(
        [battery("store", 3, 4, 2, 16)],
        {"interface_voltage_pu": [1.0, 1.02], "regulated_substation": True},
    )
    s["branches"][0][5:7] = [40.0 if is_control else 0.0, 1.0]
    write_area(s, folder / "area")
    case = folder / "area/network.m"
    case.write_text(
        case.read_text().replace("1 0 0 0 0 1.0 100 1 0 0", "1 0 0 999 -999 1.0 100 1 999 -999")
    )
    code, text = run("summarize", folder / "area", "--out", folder / "summary", "--threads", 1)
    return code != 0 and "branch 1" not in text, text.split(". It is in")[0]


main(test)
