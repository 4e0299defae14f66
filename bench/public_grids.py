"""Writes an area's files from a public grid of medium and low voltage.

The grids are SimBench's, and pandapower's `mv_oberrhein` and CIGRE benchmark with SimBench's
low-voltage grids behind their stations. docs/figures/public-grids.md has the credits and licences.
"""

import csv
from collections import defaultdict
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Literal

import numpy as np
import pandas as pd
from numpy.typing import NDArray
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

Table = Any  # A pandas frame, with pandapower's columns.
Ints = NDArray[np.int64]
Row = dict[str, object]
Mode = Literal["unity", "qu", "qp"]

SIMBENCH = ("rural", "semiurb", "urban", "comm")
BASE_MVA = 1.0
DAY = 96
# VDE-AR-N 4105 asks a power factor of 0.95 of plants up to this size, and 0.9 of larger ones.
SMALL_PLANT_MW = 0.0046
Q_AT_95, Q_AT_90 = 0.329, 0.484
PROFILES = ("profile", "q_profile")
CREDIT = """\
Contains altered data from SimBench (simbench.de), copyright University of Kassel, TU Dortmund,
RWTH Aachen University and Fraunhofer IEE, under the Open Database License 1.0 and the Database
Contents License 1.0. This fleet is under the same licences.
Also contains pandapower's mv_oberrhein and its model of CIGRE's medium-voltage benchmark, copyright
University of Kassel and Fraunhofer IEE, under the 3-clause BSD licence.
"""
BUS_COLUMNS = {"line": ["from_bus", "to_bus"], "trafo": ["hv_bus", "lv_bus"]}
BUS_COLUMNS |= {
    "load": ["bus"],
    "sgen": ["bus"],
    "storage": ["bus"],
    "couplers": ["bus", "element"],
}


@dataclass(frozen=True)
class Grid:
    """The buses of one low-voltage grid share a `subnet`. A line with `is_open` ends a ring."""

    bus: Table
    line: Table
    trafo: Table
    couplers: Table
    load: Table
    sgen: Table
    storage: Table


def _grid(net: Any) -> Grid:  # noqa: ANN401
    switch = net.switch
    opened = switch[(switch.et == "l") & ~switch.closed].element
    line = net.line.assign(is_open=net.line.index.isin(opened))
    couplers = switch[(switch.et == "b") & switch.closed]
    return Grid(net.bus, line, net.trafo, couplers, net.load, net.sgen, net.storage)


def simbench_grid(name: str, scenario: int) -> tuple[Grid, dict[str, Table]]:
    """With its year of profiles."""
    import simbench  # Only making areas needs it.

    net = simbench.get_simbench_net(f"1-MVLV-{name}-all-{scenario}-sw")
    return _grid(net), {it: table.drop(columns="time") for it, table in net.profiles.items()}


def medium_voltage_grids() -> dict[str, Grid]:
    """Grids whose loads stand for whole stations, and which have no profiles of their own."""
    import pandapower.networks

    west, east = pandapower.networks.mv_oberrhein(separation_by_sub=True)
    cigre = pandapower.networks.create_cigre_network_mv(with_der="pv_wind")
    found = {}
    for name, net in {"oberrhein0": west, "oberrhein1": east, "cigre": cigre}.items():
        net.bus["subnet"], net.bus["min_vm_pu"], net.bus["max_vm_pu"] = "MV", 0.9, 1.1
        net.load[["p_mw", "q_mvar"]] = net.load[["p_mw", "q_mvar"]].mul(net.load.scaling, axis=0)
        found[name] = _grid(net)
    return found


def with_streets(host: Grid, donor: Grid, random: np.random.Generator) -> Grid:
    """Puts one of the donor's low-voltage grids in the place of each load of a station's size.

    The host's other loads and its plants draw their profiles from the donor's.
    """
    is_station = host.load.p_mw.between(0.1, 0.65)
    places = host.load.bus[is_station]
    large = donor.load.profile[donor.load.profile.str.match("[GL]")].unique()
    others = host.load[~is_station].assign(profile=random.choice(large, (~is_station).sum()))
    weathers = donor.sgen.profile.drop_duplicates()
    own = [random.choice(weathers[weathers.str.startswith(it)]) for it in host.sgen.type]
    host = replace(host, load=others, sgen=host.sgen.assign(profile=own))
    parts = {name: [table] for name, table in vars(host).items()}
    stations, first = donor.trafo[donor.trafo.vn_hv_kv < 60], host.bus.index.max() + 1
    for number, bus in enumerate(places):
        station = stations.iloc[[random.integers(len(stations))]]
        street = donor.bus[donor.bus.subnet == donor.bus.subnet[station.lv_bus.iloc[0]]]
        moved = pd.Series(first + np.arange(len(street)), street.index)
        parts["bus"].append(street.assign(subnet=f"LV{number}").set_axis(moved.to_numpy()))
        parts["trafo"].append(station.assign(hv_bus=bus, lv_bus=station.lv_bus.map(moved)))
        parts["trafo"][-1]["tap_pos"] = 0
        for name in ("line", "couplers", "load", "sgen", "storage"):
            table, columns = getattr(donor, name), BUS_COLUMNS[name]
            table = table[table[columns[0]].isin(street.index)]
            parts[name].append(table.assign(**{it: table[it].map(moved) for it in columns}))
        first += len(street)
    joined = {
        name: pd.concat([it for it in tables if len(it)] or tables[:1], ignore_index=name != "bus")
        for name, tables in parts.items()
    }
    return Grid(**joined)


def with_closed_rings(grid: Grid, random: np.random.Generator) -> Grid:
    """Closes at least one of the open medium-voltage lines, and at most all."""
    opened = grid.line.index[grid.line.is_open]
    closed = random.choice(opened, random.integers(1, len(opened) + 1), replace=False)
    is_open = grid.line.is_open & ~grid.line.index.isin(closed)
    return replace(grid, line=grid.line.assign(is_open=is_open))


def nodes(grid: Grid, buses: int, random: np.random.Generator) -> tuple[Ints, int]:
    """Each bus's node, and the interface's, which joins the substation's busbars.

    Low-voltage grids are drawn up to the number of buses. Each other one is lumped on its busbar.
    """
    size = grid.bus.index.max() + 1
    bars = grid.trafo[grid.trafo.vn_hv_kv > 60].lv_bus.to_numpy()
    pairs = [*zip(grid.couplers.bus, grid.couplers.element, strict=True)]
    pairs += [(bars[0], bar) for bar in bars]
    streets = {name: part.index for name, part in grid.bus[grid.bus.vn_kv < 1].groupby("subnet")}
    count = grid.bus.vn_kv.between(1, 60).sum() + len(streets)
    for name in random.permutation(sorted(streets)):
        if count + len(streets[name]) - 1 <= buses:
            count += len(streets[name]) - 1
        else:
            pairs += [(streets[name][0], bus) for bus in streets[name]]
    graph = coo_array((np.ones(len(pairs)), np.array(pairs).T), shape=(size, size))
    node = connected_components(graph, directed=False)[1] + 1
    return node, int(node[bars[0]])


def case(grid: Grid, node: Ints, root: int) -> str:
    """The MATPOWER case below the substation, with the taps as saved."""
    branches, shunts, kvs = [], defaultdict[int, float](float), grid.bus.vn_kv.to_dict()
    for line in grid.line[~grid.line.is_open].itertuples():
        if node[line.from_bus] != node[line.to_bus]:
            kv = kvs[line.from_bus]
            ohms = kv**2 / BASE_MVA
            r, x = (it * line.length_km / ohms for it in (line.r_ohm_per_km, line.x_ohm_per_km))
            b = 100e-9 * np.pi * line.c_nf_per_km * line.length_km * ohms
            rating = 3**0.5 * kv * line.max_i_ka
            branches.append((node[line.from_bus], node[line.to_bus], r, x, b, rating, 0))
    for it in grid.trafo[grid.trafo.vn_hv_kv < 60].itertuples():
        z, r = (share / 100 * BASE_MVA / it.sn_mva for share in (it.vk_percent, it.vkr_percent))
        ratio = (1 + it.tap_pos * it.tap_step_percent / 100) * (it.vn_hv_kv / kvs[it.hv_bus])
        x = (z * z - r * r) ** 0.5
        branches.append((node[it.hv_bus], node[it.lv_bus], r, x, 0, it.sn_mva, ratio))
        shunts[node[it.lv_bus]] += it.pfe_kw / 1000
    inner = grid.bus[grid.bus.vn_kv < 60]
    rows = ["function mpc = network", "mpc.version = '2';", f"mpc.baseMVA = {BASE_MVA};"]
    rows.append("mpc.bus = [")
    for bus in inner.groupby(node[inner.index]).first().itertuples():
        # Scenario 0 gives some low-voltage busbars a ceiling of 1.01 pu, and the others 1.1.
        ceiling = 1.1 if bus.vn_kv < 1 else bus.max_vm_pu
        rows.append(
            f"{bus.Index} {3 if bus.Index == root else 1} 0 0 {shunts[bus.Index]:.6g} 0 1 1 0 "
            f"{bus.vn_kv} 1 {ceiling} {bus.min_vm_pu};"
        )
    rows += ["];", "mpc.gen = [", f"{root} 0 0 999 -999 1.025 1 1 999 -999;", "];"]
    rows.append("mpc.branch = [")
    for a, b, r, x, c, rating, ratio in branches:
        rows.append(f"{a} {b} {r:.8g} {x:.8g} {c:.8g} {rating:.8g} 0 0 {ratio:.8g} 0 1 -360 360;")
    return "\n".join([*rows, "];", ""])


def _plant(bus: int, profile: str, is_on_roof: bool, p: float, q: float, mode: Mode) -> Row:
    row: Row = dict(bus=bus, kind="solar" if "PV" in profile else "wind", p_mw=p, profile=profile)
    if not is_on_roof:
        row["q_mvar"] = Q_AT_95 * p
    elif mode == "qu":
        row["q_of_u"] = f"0.93:{q:.6g} 0.97:0 1.03:0 1.07:{-q:.6g}"
    elif mode == "qp":
        row["q_of_p"] = f"0:0 {p / 2:.6g}:0 {p:.6g}:{-q:.6g}"
    return row


def devices(grid: Grid, node: Ints, mode: Mode, every_profile: bool) -> list[Row]:
    """Like devices at one node become one. `mode` is what rooftop plants do with Q.

    With `every_profile`, loads' Q and batteries' plans follow their own columns too.
    """
    rows: list[Row] = []
    loads = grid.load.groupby([node[grid.load.bus], "profile"])[["p_mw", "q_mvar"]].sum()
    for (bus, profile), p, q in loads.itertuples():
        rows.append(dict(bus=bus, kind="load", p_mw=p, q_mvar=q, profile=profile))
        rows[-1] |= {"q_profile": f"{profile}_q"} if every_profile else {}
    sizes, is_on_roof = grid.sgen.p_mw, (grid.bus.vn_kv[grid.sgen.bus] < 1).to_numpy()
    plants = grid.sgen.assign(q=sizes * np.where(sizes <= SMALL_PLANT_MW, Q_AT_95, Q_AT_90))
    plants = plants.groupby([node[plants.bus], "profile", is_on_roof])[["p_mw", "q"]].sum()
    rows += [_plant(bus, name, roof, p, q, mode) for (bus, name, roof), p, q in plants.itertuples()]
    if len(stores := grid.storage):
        stores = stores if every_profile else stores.assign(profile="")
        stores = stores.groupby([node[stores.bus], "profile"])[["sn_mva", "max_e_mwh"]].sum()
        for (bus, profile), p, energy in stores.itertuples():
            own = dict(p_mw=p, e_mwh=energy, soc=0.5, efficiency=0.95, profile=profile)
            rows.append(dict(bus=bus, kind="battery", **own))
    return [row | {"id": f"{row['kind']}{number}"} for number, row in enumerate(rows)]


def write_devices(file: Path, rows: list[Row]) -> None:
    columns = ["id", "bus", "kind", "p_mw", "q_mvar", "e_mwh", "soc", "efficiency", "profile"]
    columns += ["q_profile"] * any("q_profile" in row for row in rows) + ["q_of_p", "q_of_u"]
    with file.open("w", newline="") as text:
        writer = csv.DictWriter(text, columns)
        writer.writeheader()
        for row in rows:
            writer.writerow({k: f"{v:.6g}" if isinstance(v, float) else v for k, v in row.items()})


def year_of(profiles: dict[str, Table], every_profile: bool) -> Table:
    """The columns that `devices` names, for the year 2016."""
    loads = profiles["load"]
    p = loads.filter(like="_pload").rename(columns=lambda it: it.removesuffix("_pload"))
    q = loads.filter(like="_qload").rename(columns=lambda it: it.removesuffix("load"))
    further = [q, profiles["storage"]] if every_profile else []
    return pd.concat([profiles["renewables"].clip(0, 1), p, *further], axis=1)


def write_forecast(file: Path, rows: Table, start: Any) -> None:  # noqa: ANN401
    times = pd.date_range(start, periods=len(rows), freq="15min").strftime("%Y-%m-%dT%H:%M:%SZ")
    rows.set_index(pd.Index(times, name="time")).to_csv(file, float_format="%.6f")


def settings(name: str, operator: str, band: tuple[float, float], price: int | None = None) -> str:
    return (
        f'id = "{name}"\noperator = "{operator}"\nnetwork = "network.m"\n'
        f"interface_voltage_pu = {list(band)}\n"
        + (f"price_per_mwh = {price}\n" if price else "")
        + "\n[forecast_error]\nload = 0.05\nsolar = 0.10\n"
    )
