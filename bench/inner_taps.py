"""Certifies a SimBench grid with tap changers inside it, and replays its extremes in pandapower.

    pip install pandapower simbench
    python3 bench/inner_taps.py target/release/flexgate [CODE]

The substation is replaced by its busbar's voltage. Each inner pair of transformers moves in step,
with a dead band of 0.01 pu either way, and comes to rest from both ends of its taps.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pandapower
import pandas as pd
import simbench
from pandapower.control import DiscreteTapControl
from scipy.optimize import linprog

# A noon in June.
ROW = 17040


def extreme(summary: dict, angle: float) -> complex:  # type: ignore[type-arg]
    period = summary["periods"][0]
    rows, width = list(period["facets"]), len(period["columns"])
    for link in summary["links"]:
        rows.append([0] * width + [link["max"]])
        for _, column, weight in link["terms"]:
            rows[-1][column] += weight
    costs, limits = [-np.cos(angle), -np.sin(angle)] + [0] * (width - 2), np.array(rows)
    return complex(*linprog(costs, limits[:, :-1], limits[:, -1], bounds=(None, None)).x[:2])


def regulate(net: pandapower.pandapowerNet) -> None:
    series = simbench.get_absolute_values(net, profiles_instead_of_study_cases=True)
    for (table, column), values in series.items():
        if values.shape[1]:
            net[table][column] = values.iloc[0]
    net.trafo["tap_changer_type"] = "Ratio"
    top = net.trafo.vn_hv_kv == net.trafo.vn_hv_kv.max()
    net.ext_grid["bus"] = net.trafo.lv_bus[top].iloc[0]
    net.trafo["in_service"] = ~top
    for row, held in net.trafo.autoTapSetp[~top].items():
        DiscreteTapControl(net, row, held - 0.01, held + 0.01)


def replay(net: pandapower.pandapowerNet, outputs: pd.DataFrame, aim: complex) -> None:
    for output in outputs.itertuples():
        table, row = str(output.id).split(":")
        power = np.array([output.p_mw, output.q_mvar]) * (1 if table == "sgen" else -1)
        net[table].loc[int(row), ["p_mw", "q_mvar"]] = power
    for end in ("tap_min", "tap_max"):
        net.trafo["tap_pos"] = net.trafo[end]
        pandapower.runpp(net, run_control=True, numba=False)
        volts = net.res_bus.vm_pu
        past = np.maximum(volts - net.bus.max_vm_pu, net.bus.min_vm_pu - volts).max()
        loading = max(net.res_line.loading_percent.max(), net.res_trafo.loading_percent.max())
        miss = abs(complex(net.res_ext_grid.p_mw.sum(), net.res_ext_grid.q_mvar.sum()) - aim)
        print(f"{aim:.1f} from {end}: {past:+.4f} pu, {loading:.1f}%, off by {miss:.3f} MVA")


def main(program: str, code: str = "1-HVMV-urban-all-0-sw") -> None:
    net = simbench.get_simbench_net(code)
    net.profiles = {name: frame.iloc[ROW : ROW + 4] for name, frame in net.profiles.items()}
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)

        def run(line: str) -> None:
            words = [str(Path(program).resolve()), *line.split()]
            subprocess.run(words, cwd=folder, stdout=subprocess.DEVNULL, check=True)

        pandapower.to_json(net, str(folder / "grid.json"))
        run("import grid.json --out area --flexible")
        began = time.monotonic()
        run("summarize area --out summary --periods 1")
        summary = json.loads((folder / "summary/summary.json").read_text())
        period = summary["periods"][0]
        print(
            f"{time.monotonic() - began:.1f} s, with a tolerance of {period['tolerance_mva']} MVA"
        )
        regulate(net)
        for eighth in range(8):
            aim = extreme(summary, eighth * np.pi / 4)
            voltage = summary["interface_voltage_pu"][eighth % 2]
            row = f"{period['start']},{aim.real},{aim.imag}"
            (folder / "in.csv").write_text(f"time,p_mw,q_mvar\n{row}\n")
            files = "--summary summary --setpoints in.csv --out out.csv"
            run(f"dispatch area {files} --interface-voltage {voltage}")
            net.ext_grid["vm_pu"] = voltage
            replay(net, pd.read_csv(folder / "out.csv"), aim)


if __name__ == "__main__":
    main(*sys.argv[1:])
