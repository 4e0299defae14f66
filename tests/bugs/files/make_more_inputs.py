"""Makes inputs/ with pandapower 3.5.6. The scripts don't need it to be run again. All the networks are our own."""

import copy
import json
from pathlib import Path

import pandapower as pp
import pandas as pd
from pandapower.control import ConstControl
from pandapower.control.util.auxiliary import create_q_capability_characteristics_object
from pandapower.timeseries import DFData

FOLDER = Path(__file__).resolve().parent / "inputs"
results = json.loads((FOLDER / "pandapower-results.json").read_text())


def save(net, name):
    saved = json.loads(pp.to_json(net))
    is_empty = lambda key: isinstance(net.get(key), pd.DataFrame) and net[key].empty
    saved["_object"] = {
        k: v for k, v in saved["_object"].items() if not is_empty(k) and k != "std_types"
    }
    (FOLDER / f"{name}.json").write_text(json.dumps(saved) + "\n")
    net, results[name] = copy.deepcopy(net), []
    for step in range(4):
        for controller in net.controller.object:
            controller.time_step(net, step)
        pp.runpp(net, numba=False)
        results[name].append([round(float(it), 6) for it in net.res_ext_grid.iloc[0]])


def feeder():
    net = pp.create_empty_network()
    bus = lambda: pp.create_bus(net, 20, min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_ext_grid(net, bus(), vm_pu=1.02)
    for n in (1, 2, 3):
        pp.create_line_from_parameters(net, n - 1, bus(), 2.0, 0.2, 0.12, 250.0, 0.3)
        pp.create_load(net, n, 0.4 * n, 0.1 * n)
    return net


def series(net, values, variable="p_mw", **more):
    ConstControl(
        net,
        "sgen",
        variable,
        0,
        profile_name="a",
        data_source=DFData(pd.DataFrame({"a": values})),
        **more,
    )


for name, is_marked in [("curve-unmarked", False), ("curve-marked", True)]:
    net = feeder()
    pp.create_sgen(
        net,
        3,
        2.0,
        type="PV",
        sn_mva=2.5,
        controllable=is_marked,
        reactive_capability_curve=True,
        id_q_capability_characteristic=0,
        curve_style="straightLineYValues",
    )
    net["q_capability_curve_table"] = pd.DataFrame(
        {
            "id_q_capability_curve": [0] * 3,
            "p_mw": [0, 0.4, 2.0],
            "q_min_mvar": [0, -0.1, -0.2],
            "q_max_mvar": [0, 0.1, 0.2],
        }
    )
    create_q_capability_characteristics_object(net)
    save(net, name)

for name, least in [("wind-with-minimum", 0.1), ("wind-plain", 0.0)]:
    net = feeder()
    net.line.loc[0, "max_i_ka"], net.load.loc[2, "p_mw"] = 0.05, 4.0
    pp.create_sgen(
        net,
        3,
        2.0,
        type="WP",
        controllable=True,
        min_p_mw=least,
        max_p_mw=3.0,
        min_q_mvar=-0.1,
        max_q_mvar=0.1,
    )
    pp.create_storage(net, 3, 0.0, 20.0, soc_percent=50, sn_mva=3.0, controllable=True)
    series(net, [2.0] * 4)
    save(net, name)

for name, is_enforced in [("limits-enforced", True), ("limits-not-enforced", False)]:
    net = feeder()
    pp.create_sgen(net, 3, 0.5, type="PV", max_p_mw=1.0)
    series(net, [0.5, 2.0, 3.0, 1.5])
    pp.set_user_pf_options(net, enforce_p_lims=is_enforced)
    save(net, name)

for name, values, scale in [
    ("wind-calm", [-0.03, 0.2, 0.4, -0.03], 1.0),
    ("wind-metered-negative", [-0.5, -2.0, -3.0, -1.5], -1.0),
    ("wind-positive", [0.5, 2.0, 3.0, 1.5], 1.0),
]:
    net = feeder()
    pp.create_sgen(net, 3, 0.5, type="WP", controllable=True, sn_mva=3.5, max_p_mw=3.0)
    series(net, values, scale_factor=scale)
    save(net, name)

(FOLDER / "pandapower-results.json").write_text(json.dumps(results, indent=1) + "\n")
