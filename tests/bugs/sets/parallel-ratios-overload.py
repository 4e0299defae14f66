#!/usr/bin/env python3
"""Two parallel tap changers, in step, whose ratios differ in the file. The set must keep their ratings, or the file be refused.

The control has two like transformers.
"""

from substation import *

BAND, SUPPLY = [1.0, 1.02], [0.98, 1.05]
SETTINGS = f"interface_voltage_pu = {BAND}\nsupply_voltage_pu = {SUPPLY}\n"


def test(folder, is_control):
    worst = 0, "each was refused"
    for name, unlike in [
        ("115/20 kV", dict(vn_hv_kv=115.0)),
        ("110/21 kV", dict(vn_lv_kv=21.0)),
        ("steps of 1.25%", dict(tap_step_percent=1.25)),
    ]:
        pair = [TRANSFORMER, TRANSFORMER | ({} if is_control else unlike)]
        area = write(folder / next(iter(unlike)), pair, SETTINGS, 90.0)
        found = worst_loading(area, pair, BAND, SUPPLY)
        print(
            f"110/20 kV with steps of 1.5%, beside {'its like' if is_control else name}: {found[1]}"
        )
        worst = max(worst, found)
    return worst[0] > 1 + 1e-5, worst[1]


main(test)
