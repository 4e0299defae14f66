"""`dispatch` must give outputs for every exchange of a summary.

Two split busbars have a battery each. The first has a capacitor of 6 Mvar, and its battery is at the end of 2 km of cable.
The control has taps of 0.5% in place of 1.5%.
"""

import numpy as np
from harness import CONTROL, TOP, main
from harness.networks import stamp
from harness.substation import TRANSFORMER, write
from harness.summaries import Summary, must, run

TAPS = 27 if CONTROL else 9
ONE = TRANSFORMER | dict(vk_percent=16.0, tap_step_percent=13.5 / TAPS, tap_min=-TAPS, tap_max=TAPS)


def store(bus, mva):
    limits = dict(min_p_mw=-mva, max_p_mw=mva, min_q_mvar=-mva, max_q_mvar=mva, sn_mva=mva)
    plan = dict(p_mw=0, q_mvar=0, scaling=1, controllable=True, soc_percent=50)
    return limits | plan | dict(bus=bus, max_e_mwh=4 * mva)


def check():
    cable = dict(from_bus=1, to_bus=3, length_km=2, r_ohm_per_km=0.06, x_ohm_per_km=0.12)
    area = write(
        TOP / "area",
        [ONE, ONE | dict(lv_bus=2, sn_mva=63.0)],
        "interface_voltage_pu = [0.99, 1.01]\nsupply_voltage_pu = [0.95, 1.05]\n",
        60.0,
        bus=[dict(vn_kv=kv, min_vm_pu=0.9, max_vm_pu=1.1) for kv in (110, 20, 20, 20)],
        line=[cable | dict(c_nf_per_km=300, max_i_ka=1.2, df=1, parallel=1)],
        shunt=[dict(bus=1, p_mw=0, q_mvar=-6, vn_kv=20, step=1)],
        load=[dict(bus=3, p_mw=5, q_mvar=1.5, scaling=1)],
        storage=[store(3, 25), store(2, 40)],
    )
    folder, points = TOP / "summary", TOP / "points.csv"
    must("summarize", area, "--out", folder, "--periods", 1)
    summary, refused = Summary(folder), []
    for angle in np.radians(np.arange(0, 360, 5)):
        x = summary.series(summary.extreme(np.exp([1j * angle])))[0]
        points.write_text(f"time,p_mw,q_mvar\n{stamp(0)},{x.real:.15e},{x.imag:.15e}\n")
        files = "--summary", folder, "--setpoints", points, "--out", TOP / "outputs.csv"
        code, said = run("dispatch", area, *files)
        if code != 0:
            refused.append(f"at {x:.2f} MVA: {said}")
    return not refused, f"{len(refused)} of 72 certified exchanges were refused {refused[:1]}"


main(check)
