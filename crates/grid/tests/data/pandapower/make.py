"""Writes the networks beside this file, and `expected.json` with pandapower's own answers.

Run it with pandapower 3 installed. Each network is random, and has every element that is modelled.
"""

import json
import random
from pathlib import Path

import pandapower as pp

HERE = Path(__file__).parent
SEEDS = range(12)
SETTINGS = ("format_version", "f_hz", "sn_mva", "user_pf_options")


def tap(draw: random.Random) -> dict[str, object]:
    return {
        "tap_changer_type": draw.choice(["Ratio", "Ratio", "Symmetrical", None]),
        "tap_step_percent": draw.uniform(0.5, 2),
        "tap_step_degree": draw.choice([0, 20]),
        "tap_neutral": draw.choice([0, 3]),
        "tap_pos": draw.randint(-2, 5),
    }


def add_transformers(net: pp.pandapowerNet, draw: random.Random) -> None:
    pp.create_transformer3w_from_parameters(
        net, 0, 1, 2, 112, 20.5, 10.2, 40, 25, 16, 10.5, 6.5, 17, 0.3, 0.32, 0.35, 20, 0.3,
        shift_mv_degree=draw.choice([0, 150]), shift_lv_degree=150, tap_min=-9, tap_max=9,
        tap_side=draw.choice(["hv", "mv", "lv"]), tap_at_star_point=draw.random() < 0.5,
        **tap(draw),
    )  # fmt: skip
    changer = tap(draw)
    if draw.random() < 0.3:
        changer |= {"tap_changer_type": "Ideal", "tap_step_percent": 0, "tap_step_degree": 0.3}
    pp.create_transformer_from_parameters(
        net, 4, 6, 0.63, 20.6, 0.41, 1.1, 6, 1.2, 0.8, shift_degree=150, df=0.9,
        tap_side=draw.choice(["hv", "lv"]), parallel=draw.choice([1, 2]), **changer,
    )  # fmt: skip
    pp.create_transformer_from_parameters(net, 3, 6, 0.4, 20, 0.4, 1.1, 4, 1.2, 0.5, 150)
    net.trafo["leakage_reactance_ratio_hv"] = draw.choice([0.5, 0.8])


def add_switches(net: pp.pandapowerNet, draw: random.Random) -> None:
    pp.create_switch(net, draw.choice([3, 6]), 1, "t", closed=draw.random() < 0.6)
    pp.create_switch(net, draw.choice([1, 4]), 2, "l", closed=draw.random() < 0.5)
    pp.create_switch(net, 2, 0, "t3", closed=draw.random() < 0.8)
    pp.create_switch(net, 3, 4, "b", closed=draw.random() < 0.3)
    if draw.random() < 0.4:
        pp.create_impedance(net, 4, 5, 0.01, 0.02, 5, bf_pu=0.002, gt_pu=0.003)
    else:
        pp.create_switch(net, 4, 5, "b", z_ohm=draw.choice([0, 0.5]))


def network(seed: int) -> pp.pandapowerNet:
    draw = random.Random(seed)
    net = pp.create_empty_network(sn_mva=draw.choice([1, 100]), f_hz=draw.choice([50, 60]))
    for kilovolts in (110, 20, 10, 20, 20, 20, 0.4, 10):
        pp.create_bus(net, kilovolts)
    net.bus.loc[7, "in_service"] = draw.random() < 0.7
    pp.create_ext_grid(net, 0, 1.02, va_degree=25)
    for ends in ((1, 3), (3, 4), (1, 4), (2, 7)):
        pp.create_line_from_parameters(
            net, *ends, draw.randint(1, 5), 0.2, 0.12, 250, 0.15,
            parallel=draw.choice([1, 2]), df=0.8, g_us_per_km=1,
        )  # fmt: skip
    add_transformers(net, draw)
    add_switches(net, draw)
    pp.create_ward(net, 5, 0.2, 0.1, 0.1, -0.2)
    pp.create_motor(net, 7, 0.5, 0.85, efficiency_percent=93, loading_percent=80, scaling=0.9)
    pp.create_shunt(net, 3, -0.3, 0.01, vn_kv=21, step=2, max_step=3)
    for bus in (3, 5, 7):
        pp.create_load(net, bus, draw.randint(1, 3), 0.5, scaling=draw.choice([0, 0.7, 1]))
    pp.create_load(net, 6, 0.3, 0.1)
    pp.create_sgen(net, 4, 1, 0.2, sn_mva=1.2, controllable=True)
    pp.create_storage(net, 3, 0.4, 2, q_mvar=0.1, sn_mva=0.6, soc_percent=50, controllable=True)
    return net


def compact(net: pp.pandapowerNet) -> str:
    """The saved network without its empty tables, results and type library."""
    saved = json.loads(pp.to_json(net))
    in_use = [name for name in net if hasattr(net[name], "columns") and len(net[name])]
    names = [*SETTINGS, *(name for name in in_use if not name.startswith(("res_", "_")))]
    saved["_object"] = {name: saved["_object"][name] for name in names}
    for entry in saved["_object"].values():
        if isinstance(entry, dict):
            entry.pop("dtype", None)
    return json.dumps(saved, separators=(",", ":")) + "\n"


def answer(net: pp.pandapowerNet) -> dict[str, object]:
    pp.runpp(net, numba=False, tolerance_mva=1e-10)
    results = (net.res_line, net.res_trafo, net.res_trafo3w)
    return {
        "exchange": [net.res_ext_grid.p_mw.sum(), net.res_ext_grid.q_mvar.sum()],
        "lowest_voltage": net.res_bus.vm_pu.min(),
        "highest_loading_percent": max(table.loading_percent.max() for table in results),
    }


answers = {}
for seed in SEEDS:
    net = network(seed)
    (HERE / f"{seed}.json").write_text(compact(net))
    answers[f"{seed}.json"] = answer(net)
expected = {"source": f"pandapower {pp.__version__}", "answers": answers}
(HERE / "expected.json").write_text(json.dumps(expected, indent=1) + "\n")
