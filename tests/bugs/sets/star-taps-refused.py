"""Three windings with 9 taps of 1.5% each way on the 20 kV side of the star point, and an idle 10 kV bus that may have 0.9 to 1.1 pu.

The supply is at 1 pu, and the battery is small, so that bus stays near 1 pu at any tap that keeps the band. The area must get a summary.
The control has its taps on the high side.
"""

from harness import CONTROL, TOP, main
from harness.substation import write
from harness.summaries import run

THREE = dict(
    dict(hv_bus=0, mv_bus=1, lv_bus=2, vn_hv_kv=110, vn_mv_kv=20, vn_lv_kv=10),
    **{f"sn_{side}_mva": 40 for side in ("hv", "mv", "lv")},
    **{f"vkr_{side}_percent": 0.3 for side in ("hv", "mv", "lv")},
    **dict(vk_hv_percent=12, vk_mv_percent=6, vk_lv_percent=17, pfe_kw=0, i0_percent=0),
    **dict(shift_mv_degree=0, shift_lv_degree=0, max_loading_percent=100),
    **dict(tap_side="hv" if CONTROL else "mv", tap_at_star_point=True, tap_neutral=0, tap_pos=0),
    **dict(
        tap_min=-9, tap_max=9, tap_step_percent=1.5, tap_step_degree=0, tap_changer_type="Ratio"
    ),
)


def check():
    buses = [dict(vn_kv=kv, min_vm_pu=0.9, max_vm_pu=1.1) for kv in (110, 20, 10)]
    settings = "interface_voltage_pu = [0.99, 1.01]\n"
    area = write(TOP / "area", [], settings, 5.0, bus=buses, trafo3w=[THREE])
    code, text = run("summarize", area, "--out", TOP / "summary", "--periods", 1)
    return code == 0, f"summarize said: {text[:150]}"


main(check)
