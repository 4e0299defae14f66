#!/usr/bin/env python3
"""Two parallel tap changers of one ratio, in step, with no-load currents of 0.05% and 1%. Every stated assumption holds, so the ratings must.

The control gives both 1%.
"""

from substation import *

BAND, SUPPLY = [1.0, 1.02], [0.98, 1.05]


def test(folder, is_control):
    pair = [
        TRANSFORMER | dict(i0_percent=1.0 if is_control else 0.05),
        TRANSFORMER | dict(i0_percent=1.0),
    ]
    area = write(
        folder / "area",
        pair,
        f"interface_voltage_pu = {BAND}\nsupply_voltage_pu = {SUPPLY}\n",
        90.0,
    )
    loading, line = worst_loading(area, pair, BAND, SUPPLY)
    if not loading:
        raise NoVerdict(line)
    return loading > 1 + 1e-5, line


main(test)
