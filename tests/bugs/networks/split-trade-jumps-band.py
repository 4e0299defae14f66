"""Two split busbars, each behind a usual transformer with 9 taps of 1.5% each way, and each with a battery. The band is the one that `import` gives.

At a certified exchange, with `dispatch`'s own outputs for each voltage, some tap must keep the first busbar in the band at every stated supply.
The control has no battery on the second busbar, so the two can't trade power.
"""

import csv

import numpy as np
from harness import CONTROL, TOP, main
from harness.networks import stamp
from harness.substation import TRANSFORMER, replay, write
from harness.summaries import Summary, must

BAND, SUPPLY = [0.99, 1.01], [0.95, 1.05]
ONE = TRANSFORMER | dict(vk_percent=18.0, tap_step_percent=1.5, tap_min=-9, tap_max=9)


def check():
    limits = lambda s: dict(min_p_mw=-s, max_p_mw=s, min_q_mvar=-s, max_q_mvar=s, sn_mva=s)
    store = dict(p_mw=0, q_mvar=0, scaling=1, controllable=True, max_e_mwh=320, soc_percent=50)
    area = write(
        TOP / "area",
        [ONE, ONE | dict(lv_bus=2, sn_mva=63.0)],
        f"interface_voltage_pu = {BAND}\nsupply_voltage_pu = {SUPPLY}\n",
        60.0,
        bus=[dict(vn_kv=kv, min_vm_pu=0.9, max_vm_pu=1.1) for kv in (110, 20, 20)],
        storage=[store | limits(s) | dict(bus=bus) for bus, s in ((1, 60), (2, 60))][: 2 - CONTROL],
    )
    folder, points, out = TOP / "summary", TOP / "points.csv", TOP / "outputs.csv"
    must("summarize", area, "--out", folder, "--periods", 1)
    summary = Summary(folder)

    def drawn(v, other):
        files = "--summary", folder, "--setpoints", points, "--out", out
        must("dispatch", area, *files, "--interface-voltage", f"{v},{other}")
        row = next(it for it in csv.DictReader(out.open()) if it["id"] == "storage:0")
        return 5 + 1j - complex(float(row["p_mw"]), float(row["q_mvar"]))

    worst = (-1, "")
    for angle in np.radians(np.arange(0, 360, 10)):
        x = summary.series(summary.extreme(np.exp([1j * angle])))[0]
        points.write_text(f"time,p_mw,q_mvar\n{stamp(0)},{x.real:.15e},{x.imag:.15e}\n")
        # The supplies that each tap serves, wherever the other busbar is.
        states = [(v, drawn(v, other)) for v in BAND for other in BAND]
        served = [[replay([ONE], tap, *it)[0] for it in states] for tap in range(-9, 10)]
        for tap, (lower, upper) in enumerate(zip(served, served[1:]), -9):
            start, end = max(*lower, SUPPLY[0]), min(*upper, SUPPLY[1])
            line = f"at the certified {x:.2f} MVA, tap {tap} keeps the band up to a supply of {start:.5f} pu, and the next from {end:.5f} pu"
            worst = max(worst, (end - start, line))
    return worst[0] <= 1e-5, worst[1]


main(check)
