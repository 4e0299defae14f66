#!/usr/bin/env python3
"""A usual 40 MVA transformer (16.2%, 9 taps of 1.5% each way), with a supply of 0.95 to 1.05 pu, feeds a battery and a village.

Some tap position must carry each certified exchange within the village's voltage limit, or the file be refused.
The control has 16 taps each way.
"""

from scipy.optimize import brentq
from substation import *

BAND, LEAST = [1.03, 1.05], 0.95
LINE = dict(
    from_bus=1,
    to_bus=2,
    length_km=12,
    parallel=1,
    r_ohm_per_km=0.42,
    x_ohm_per_km=0.37,
    c_nf_per_km=0,
    max_i_ka=0.3,
)
VILLAGE = 4 + 1j


def village(v):
    """Its voltage, and what its line draws from the busbar."""
    far = complex(v)
    for _ in range(60):
        far = v - 12 * (0.42 + 0.37j) / 400 * np.conj(VILLAGE / far)
    return abs(far), v * VILLAGE / far


def substation(folder, taps):
    one = [
        TRANSFORMER
        | dict(vk_percent=16.2, vkr_percent=0.34, pfe_kw=18.0, tap_min=-taps, tap_max=taps)
    ]
    load = [dict(bus=2, p_mw=VILLAGE.real, q_mvar=VILLAGE.imag, scaling=1)]
    return one, write(
        folder,
        one,
        f"interface_voltage_pu = {BAND}\nsupply_voltage_pu = [0.95, 1.05]\n",
        40.0,
        LEAST,
        line=[LINE],
        load=load,
    )


def test(folder, is_control):
    taps = 16 if is_control else 9
    one, area = substation(folder / "area", taps)
    if replay(one, -taps, BAND[1], 5 + 1j + village(BAND[1])[1])[0] > 0.95:
        raise NoVerdict("the taps can't keep the band on plan")
    worst = 2, "the area has no summary"
    for _, point, given in edge(area, BAND[:1]):
        gap = lambda v: replay(one, -taps, v, 5 + 1j - given + village(v)[1])[0] - 0.95
        busbar = min(brentq(gap, 0.7, 1.6), BAND[1])
        line = f"at the certified exchange {point:.2f} MVA the best tap gives the busbar {busbar:.3f} pu (band {BAND}), and the village {village(busbar)[0]:.3f} pu (limit {LEAST})"
        worst = min(worst, (village(busbar)[0], line))
    return worst[0] < LEAST - 1e-6, worst[1]


main(test)
