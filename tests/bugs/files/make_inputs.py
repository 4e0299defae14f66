"""Makes inputs/ with pandapower itself. The scripts don't need it to be run again.

Run it once with pandapower 3.5.6 and once with 2.13.1. All the networks are our own.
"""

import copy
import json
from pathlib import Path

import numpy as np
import pandapower as pp
import pandas as pd
from pandapower.control import ConstControl, ContinuousTapControl
from pandapower.timeseries import DFData

FOLDER = Path(__file__).resolve().parent / "inputs"
RESULTS = FOLDER / "pandapower-results.json"
results = json.loads(RESULTS.read_text()) if RESULTS.exists() else {}


def save(net, name, steps=None):
    saved = json.loads(pp.to_json(net))
    is_empty = lambda key: isinstance(net.get(key), pd.DataFrame) and net[key].empty
    saved["_object"] = {
        k: v for k, v in saved["_object"].items() if not is_empty(k) and k != "std_types"
    }
    (FOLDER / f"{name}.json").write_text(json.dumps(saved) + "\n")
    net, results[name] = copy.deepcopy(net), []
    for step in steps or [None] * 4:
        for controller in net.controller.object if steps else []:
            controller.time_step(net, step)
        pp.runpp(net, numba=False)
        results[name].append([round(float(it), 6) for it in net.res_ext_grid.iloc[0]])


def bus(net, kv, low=0.9, high=1.1):
    return pp.create_bus(net, kv, min_vm_pu=low, max_vm_pu=high)


def feeder(plant=True):
    net = pp.create_empty_network()
    pp.create_ext_grid(net, bus(net, 20), vm_pu=1.02)
    for n in (1, 2, 3):
        pp.create_line_from_parameters(net, n - 1, bus(net, 20), 2.0, 0.2, 0.12, 250.0, 0.3)
        pp.create_load(net, n, 0.4 * n, 0.1 * n)
    if plant:
        pp.create_sgen(net, 3, 0.5, controllable=True, min_q_mvar=-0.1, max_q_mvar=0.1, type="PV")
    return net


def substation(breaker=None, windings=2):
    net = pp.create_empty_network()
    busbar, middle, end = (bus(net, 20, 0.95, 1.06) for _ in range(3))
    high = bus(net, 110)
    pp.create_ext_grid(net, high, vm_pu=1.0)
    if breaker is not None:
        high, grid = bus(net, 110), high
        pp.create_switch(net, grid, high, "b", type="CB", in_ka=breaker)
    if windings == 2:
        pp.create_transformer(net, high, busbar, "25 MVA 110/20 kV")
    else:
        pp.create_transformer3w(net, high, busbar, bus(net, 10), "63/25/38 MVA 110/20/10 kV")
    for ends in [(busbar, middle), (middle, end)]:
        pp.create_line_from_parameters(net, *ends, 6.0, 0.3, 0.12, 250.0, 0.4)
    pp.create_load(net, middle, 1.0, 0.3)
    pp.create_sgen(net, end, 9.0, controllable=True, min_q_mvar=-3.0, max_q_mvar=3.0, type="PV")
    return net


def follow(net, index, frame, name="h0", variable="p_mw", **more):
    ConstControl(net, "load", variable, index, profile_name=name, data_source=DFData(frame), **more)


def version_3():
    shape = pd.DataFrame({"h0": [0.5, 0.6, 0.7, 0.8]})
    net, sizes = feeder(), np.array([2.0, 3.0, 1.5])
    follow(net, net.load.index, shape, ["h0"] * 3, scale_factor=sizes)
    save(net, "scale-array", range(4))
    net = feeder()
    for load, size in enumerate(sizes):
        follow(net, load, shape, scale_factor=size)
    save(net, "scale-each", range(4))

    for name, index in [("elements-series", pd.Series([0, 2])), ("elements-list", [0, 2])]:
        net = feeder()
        follow(net, index, shape, ["h0"] * 2)
        save(net, name, range(4))

    hours = pd.date_range("2027-06-01", periods=24, freq="h")
    for name, index in [
        ("times-text", hours.strftime("%Y-%m-%d %H:%M:%S")),
        ("times-parsed", hours),
    ]:
        net = feeder()
        follow(net, 1, pd.DataFrame({"h0": 0.2 + np.arange(24) / 8}, index))
        save(net, name, [index[10]] * 4)
    steps = pd.DataFrame({"h0": np.arange(12) / 5})
    for name, frame in [("steps-newest-first", steps[::-1]), ("steps-in-order", steps)]:
        net = feeder()
        follow(net, 1, frame)
        save(net, name, range(4))

    for name, least in [("hydro-with-minimum", 0.2), ("hydro-plain", np.nan)]:
        net = feeder()
        pp.create_sgen(
            net, 2, 1.0, sn_mva=1.2, type="Hydro", min_p_mw=least, max_p_mw=1.0, controllable=False
        )
        save(net, name)
    for name, q_mvar in [("inverter-with-q", -0.25), ("inverter-plain", 0.0)]:
        net = feeder(plant=False)
        pp.create_sgen(net, 3, 1.0, q_mvar, sn_mva=1.05, type="PV")
        save(net, name)
    for name, q_mvar in [("plants-with-q", -0.3), ("plants-plain", 0.0)]:
        net = feeder(plant=False)
        pp.create_sgen(net, 3, 1.0, q_mvar, type="PV")
        pp.create_sgen(net, 2, 0.5, type="PV")
        save(net, name)
    for name, marked in [("store-unmarked", False), ("store-marked", True)]:
        net = feeder(plant=False)
        pp.create_storage(
            net, 3, 0.0, 4.0, soc_percent=50, min_e_mwh=1.0, sn_mva=1.0, controllable=marked
        )
        save(net, name)

    for name, marked in [("rooftops-fixed", False), ("rooftops-marked", True)]:
        net = feeder(plant=False)
        net.line.loc[0, "max_i_ka"] = 0.032
        pp.create_sgen(net, 3, 1.5, type="PV", controllable=marked)
        save(net, name)

    for name, rating in [("store-unrated", np.nan), ("store-rated", 0.2)]:
        net = feeder()
        pp.create_storage(net, 3, 0.2, 4.0, soc_percent=50, sn_mva=rating, controllable=True)
        save(net, name)
    for name, rating in [("store-giving-unrated", np.nan), ("store-giving-rated", 0.5)]:
        net = feeder()
        pp.create_storage(net, 3, -0.5, 2.0, soc_percent=50, sn_mva=rating, controllable=True)
        save(net, name)
    net = feeder()
    pp.create_line_from_parameters(
        net, 3, pp.create_bus(net, 20, in_service=False), 5.0, 0.2, 0.12, 250.0, 0.3
    )
    save(net, "cable-to-dead-bus")

    for name, setpoint in [("tap-control-104", 1.04), ("tap-control-100", 1.0)]:
        net = substation()
        ContinuousTapControl(net, 0, setpoint)
        save(net, name)
    save(substation(breaker=2.0), "breaker-rated")
    save(substation(breaker=np.nan), "breaker-unrated")
    save(substation(windings=3), "three-windings")

    for name, more in [("tap2-no-type", {}), ("tap2-ratio", {"tap2_changer_type": "Ratio"})]:
        net = pp.create_empty_network()
        high, low = bus(net, 110), bus(net, 20)
        pp.create_ext_grid(net, high)
        taps = dict(
            tap2_side="lv",
            tap2_neutral=0,
            tap2_min=-2,
            tap2_max=2,
            tap2_step_percent=2.5,
            tap2_pos=2,
        )
        pp.create_transformer_from_parameters(
            net, high, low, 25, 110, 20, 0.3, 12, 14, 0.07, **taps, **more
        )
        pp.create_load(net, low, 10.0, 3.0)
        pp.create_shunt(net, low, -2.0)
        pp.create_sgen(net, low, 1.0, controllable=True)
        save(net, name)

    # Laid out as SimBench's grids are, and then as its apply_const_controllers leaves them.
    net = feeder()
    clock = [f"01.06.2027 12:{minute:02}" for minute in (0, 15, 30, 45)]
    net.load["profile"] = "H"
    net["profiles"] = {
        "load": pd.DataFrame({"time": clock, "H_pload": shape.h0, "H_qload": shape.h0})
    }
    save(net, "profiles-only")
    for variable in ("p_mw", "q_mvar"):
        frame = pd.DataFrame(np.outer(shape.h0, net.load[variable]))
        follow(net, net.load.index, frame, frame.columns, variable)
    save(net, "profiles-and-controllers", range(4))
    results["profiles-only"] = results["profiles-and-controllers"]

    net = feeder()
    save(net, "plain")
    net["inspections"] = pd.DataFrame(
        {"year": [2024, 2026]}, pd.MultiIndex.from_tuples([("line", 0), ("line", 1)])
    )
    save(net, "own-table")
    net = feeder()
    net.load["const_z_p_percent"] = 30.0
    pp.set_user_pf_options(net, voltage_depend_loads=False)
    save(net, "voltage-dependence-off")


def version_2():
    for name, shift in [("v213-ring-unlike-shifts", 0), ("v213-ring-like-shifts", 150)]:
        net = pp.create_empty_network()
        high, one, other = bus(net, 20), bus(net, 0.4), bus(net, 0.4)
        pp.create_ext_grid(net, high, vm_pu=1.02)
        pp.create_transformer(net, high, one, "0.63 MVA 20/0.4 kV")
        pp.create_transformer_from_parameters(
            net, high, other, 0.63, 20, 0.4, 1.2, 6, 1.6, 0.26, shift_degree=shift
        )
        pp.create_line(net, one, other, 0.1, "NAYY 4x150 SE")
        pp.create_loads(net, [one, other], [0.2, 0.15], 0.05)
        pp.create_sgen(net, other, 0.05, controllable=True)
        save(net, name)
    for name, at_star, degrees in [("v213-star-tap", True, 0.0), ("v213-terminal-tap", False, 0.0)]:
        net = pp.create_empty_network()
        high, middle, low = bus(net, 110), bus(net, 20), bus(net, 10)
        pp.create_ext_grid(net, high, vm_pu=1.05)
        taps = dict(
            tap_side="hv", tap_neutral=0, tap_min=-9, tap_max=9, tap_step_percent=1.25, tap_pos=6
        )
        figures = (110, 20, 10, 40, 25, 15, 10.0, 11.0, 9.0, 0.3, 0.31, 0.28, 20, 0.1)
        more = dict(tap_step_degree=degrees, tap_at_star_point=at_star)
        pp.create_transformer3w_from_parameters(net, high, middle, low, *figures, **taps, **more)
        pp.create_loads(net, [middle, low], [10.0, 5.0], [3.0, 1.0])
        pp.create_shunt(net, middle, -3.0)
        pp.create_sgen(net, low, 1.0, controllable=True)
        save(net, name)


if __name__ == "__main__":
    version_3() if pp.__version__.startswith("3") else version_2()
    RESULTS.write_text("{\n" + ",\n".join(f'"{k}": {v}' for k, v in results.items()) + "\n}\n")
