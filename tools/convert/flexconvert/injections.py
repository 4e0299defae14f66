"""What gives or takes power at one bus. Only loads go into `Pd`, since profiles scale that."""

import cmath
from pathlib import Path

from . import costs, notice
from .branches import boundary
from .capability import Curves
from .case import Case, Generator, Range
from .source import Row, Source
from .topology import Topology, is_connected


def given(row: Row, saved: complex = 0) -> complex:
    """What it gives in the source's power flow, if that was solved."""
    solved = -complex(row["p"], row["q"])
    return saved if cmath.isnan(solved) else solved


def add_loads(source: Source, topology: Topology, case: Case) -> None:
    for it in filter(is_connected, source.rows("loads")):
        topology.at(it).load += complex(it["p0"], it["q0"])
        case.merged.add(it["id"])
    for it in filter(is_connected, source.rows("shunt_compensators")):
        bus = topology.at(it)
        bus.shunt += complex(it["g"], it["b"]) * bus.kv**2
        case.merged.add(it["id"])


def plants(source: Source, topology: Topology) -> list[Generator]:
    """Their prices and limits are still to be set, by `price`."""
    return [
        _generator(topology, it, it["target_p"], (it["min_p"], it["max_p"]), (0, 0))
        for it in source.rows("generators")
    ]


def price(source: Source, generators: list[Generator], prices: Path) -> None:
    listed = [
        costs.Plant(it.id, it.name, it.bus.number, it.p_range, it.is_live) for it in generators
    ]
    curves, rows = Curves(source), source.by_id("generators")
    for it, offer in zip(generators, costs.offers(prices, listed), strict=True):
        it.p_range, it.price = offer.p_range, offer.price
        it.q_range, it.capability = curves.fitted(rows[it.id], it.p_range)


def fixed(source: Source, topology: Topology) -> list[Generator]:
    """Equipment whose P no schedule moves."""
    curves, held = Curves(source), []
    for it in source.rows("batteries"):
        p_range = it["target_p"], it["target_p"]
        held.append(_generator(topology, it, it["target_p"], p_range, curves.always(it, p_range)))
    beyond = source.by_id("boundary_lines_generation")
    for it in source.rows("boundary_lines"):
        if not it["paired"]:
            held.append(_neighbour(topology, it, beyond.get(it["id"])))
    notice("These keep their saved power all day", [it.name or it.id for it in held if it.is_live])
    for it in source.rows("static_var_compensators"):
        # Its range shrinks with the square of the voltage.
        bus = topology.at(it)
        squares = [(bus.kv * limit) ** 2 for limit in bus.limits]
        q_range = max(it["b_min"] * v for v in squares), min(it["b_max"] * v for v in squares)
        held.append(
            _generator(topology, it | {"p": 0}, 0, (0, 0), q_range if it["regulating"] else (0, 0))
        )
    stations = source.by_id("vsc_converter_stations")
    for link in source.rows("hvdc_lines"):
        ends = [stations.get(link[f"converter_station{n}_id"]) for n in "12"]
        # With its other end off, a station still gives reactive power.
        if len(live := [it for it in ends if it and is_connected(it)]) == 1:
            held.append(_generator(topology, live[0], 0, (0, 0), curves.always(live[0], (0, 0))))
    return held


def _generator(
    topology: Topology, row: Row, saved_mw: float, p_range: Range, q_range: Range
) -> Generator:
    bus, power = topology.at(row), given(row, saved_mw)
    return Generator(row["id"], row["name"], bus, is_connected(row), power, p_range, q_range)


def _neighbour(topology: Topology, line: Row, plant: Row | None) -> Generator:
    power = -complex(line["p0"], line["q0"])
    if plant and not plant["voltage_regulator_on"]:
        power += complex(plant["target_p"], plant["target_q"])
    elif plant:
        # The neighbour holds the voltage, and is counted on for no more Q than it gives now.
        solved = line["boundary_q"]
        power = complex(
            power.real + plant["target_p"], power.imag if cmath.isnan(solved) else solved
        )
    ranges = (power.real, power.real), (power.imag, power.imag)
    return Generator(
        line["id"], line["name"], boundary(topology, line), is_connected(line), power, *ranges
    )
