"""In a file of pandapower 2, n steps t at the star point give the ratio 1 / (1 - n t), and not version 3's 1 + n t.

The set must stop where those taps end. The control is the same transformer in a file of version 3.
With --no-angle, tap_step_degree is empty, as by default, and the taps go from -12 to 4. Version 2 then has 1 / (1 + n t).
"""

import sys

import numpy as np
from harness import CONTROL, TOP, main
from harness.substation import write
from harness.summaries import Summary, must

BAND, SUPPLY, STEP = [1.015, 1.035], [0.95, 1.05], 0.015
NO_ANGLE = "--no-angle" in sys.argv
TAPS = range(-12, 5) if NO_ANGLE else range(-9, 10)
THREE = dict(
    dict(hv_bus=0, mv_bus=1, lv_bus=2, vn_hv_kv=110, vn_mv_kv=20, vn_lv_kv=10),
    **{f"sn_{side}_mva": 40 for side in ("hv", "mv", "lv")},
    **{f"vkr_{side}_percent": 0.3 for side in ("hv", "mv", "lv")},
    **dict(vk_hv_percent=16, vk_mv_percent=8, vk_lv_percent=16, pfe_kw=0, i0_percent=0),
    **dict(shift_mv_degree=0, shift_lv_degree=0, max_loading_percent=100),
    **dict(tap_side="hv", tap_at_star_point=True, tap_neutral=0, tap_pos=0),
    **dict(tap_min=TAPS[0], tap_max=TAPS[-1], tap_step_percent=100 * STEP),
    tap_step_degree=None if NO_ANGLE else 0,
)
HIGH, MEDIUM = (0.0015 + 0.12j) / 40, (0.0015 + 0.04j) / 40


def needed(tap, v, drawn):
    """The supply at which the busbar has v."""
    moved, current = tap * STEP, np.conj(drawn / v)
    ratio = 1 + moved if CONTROL else 1 / (1 + moved if NO_ANGLE else 1 - moved)
    return abs((v + MEDIUM * current) * ratio + HIGH * current / ratio)


def check():
    buses = [dict(vn_kv=kv, min_vm_pu=0.8, max_vm_pu=1.2) for kv in (110, 20, 10)]
    three = THREE | (dict(tap_changer_type="Ratio", tap_step_degree=0) if CONTROL else {})
    settings = f"interface_voltage_pu = {BAND}\nsupply_voltage_pu = {SUPPLY}\n"
    area = write(TOP / "area", [], settings, 30.0, bus=buses, trafo3w=[three])
    if not CONTROL:
        file = area / "network.json"
        file.write_text(file.read_text().replace('"3.0.0"', '"2.14.0"'))
    must("summarize", area, "--out", TOP / "summary", "--periods", 1)
    summary = Summary(TOP / "summary")
    edge = [summary.extreme(np.exp([1j * it])) for it in np.radians(np.arange(0, 360, 15))]
    least, drawn = max(
        (
            (min(needed(tap, BAND[0], it) for tap in TAPS), it)
            for it in (summary.series(x)[0] for x in edge)
        ),
        key=lambda it: it[0],
    )
    return (
        least <= SUPPLY[0] + 1e-4,
        f"at the certified {drawn:.2f} MVA the last tap needs a supply of {least:.4f} pu for the band's bottom, and {SUPPLY[0]} is stated",
    )


main(check)
