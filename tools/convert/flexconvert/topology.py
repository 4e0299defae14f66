"""The case's buses. Each stands for a part of a substation that switching doesn't rename."""

import cmath
import math
from collections import defaultdict
from collections.abc import Iterable

from scipy.cluster.hierarchy import DisjointSet

from . import notice
from .case import DEAD_BUS, PLANT_BUS, REFERENCE_BUS, Branch, Bus, Case, Range
from .source import Row, Source

# For a point inside equipment, whose terminals have the real limits.
ANY_VOLTAGE = (0.5, 1.5)


class Topology:
    def __init__(self, source: Source, case: Case, voltages: Range, slacks: set[str]) -> None:
        self._source, self._case, self._voltages = source, case, voltages
        self._levels = source.by_id("voltage_levels")
        # PowSyBl's own buses are whatever closed switches join, and have no lasting ids.
        self._joined = source.by_id("buses")
        self._solved = {self._joined[it]["synchronous_component"] for it in slacks}
        self._buses: dict[str, Bus] = {}
        self._first: dict[str, Bus] = {}
        self._unlimited: list[str] = []
        self._add_stated_buses()
        self._add_busbars()
        for key, it in self._joined.items():
            if key in self._first:
                self._first[key].load += complex(it["fictitious_p0"], it["fictitious_q0"])
        self.slacks = {self._first[it] for it in slacks}
        notice(f"These buses lack a voltage limit, and get it from {voltages} pu", self._unlimited)

    def at(self, row: Row, side: str = "") -> Bus:
        """The bus of an element's terminal. One that is switched out may get its own."""
        level = row[f"voltage_level{side}_id"]
        if not self._has_nodes(level):
            return self._buses[row[f"bus_breaker_bus{side}_id"]]
        if joined := row[f"bus{side}_id"]:
            return self._first[joined]
        return self._add(f"{level} at {row['id']}", row["name"], level, "")

    def inside(self, key: str, name: str, kv: float) -> Bus:
        return self._keep(Bus(f"inside {key}", name, kv, ANY_VOLTAGE))

    def _has_nodes(self, level: str) -> bool:
        return bool(self._levels[level]["topology_kind"] == "NODE_BREAKER")

    def _keep(self, bus: Bus) -> Bus:
        if self._buses.setdefault(bus.id, bus) is bus:
            self._case.buses.append(bus)
        return self._buses[bus.id]

    def _add(self, key: str, name: str, level_id: str, joined: str) -> Bus:
        level = self._levels[level_id]
        kv = level["nominal_v"]
        stated = level["low_voltage_limit"] / kv, level["high_voltage_limit"] / kv
        low, high = self._source.voltage_limits.get(key, stated)
        limits = low if low > 0 else self._voltages[0], high if high > 0 else self._voltages[1]
        if limits != (low, high):
            self._unlimited.append(key)
        bus = self._keep(Bus(key, name or level["name"], kv, limits))
        bus.number = self._source.numbers.get(key, 0)
        if joined:
            self._first.setdefault(joined, bus)
            it = self._joined[joined]
            if it["synchronous_component"] in self._solved and it["v_mag"] > 0:
                bus.voltage = cmath.rect(it["v_mag"] / kv, math.radians(it["v_angle"]))
        return bus

    def _add_stated_buses(self) -> None:
        for it in self._source.rows("bus_breaker_view_buses"):
            if not self._has_nodes(it["voltage_level_id"]):
                self._add(it["id"], it["name"], it["voltage_level_id"], it["bus_id"])
        for it in self._source.rows("switches"):
            if not self._has_nodes(it["voltage_level_id"]):
                first, second = (self._buses[it[f"bus_breaker_bus{n}_id"]] for n in "12")
                self._case.branches.append(
                    Branch(it["id"], it["name"], (first, second), not it["open"])
                )

    def _add_busbars(self) -> None:
        """Equipment goes to the first of the joined busbars, and the others hang on that."""
        for it in sorted(self._source.rows("busbar_sections"), key=lambda it: it["id"]):
            bus = self._add(it["id"], it["name"], it["voltage_level_id"], it["bus_id"])
            self._case.merged.add(it["id"])
            if (first := self._first.get(it["bus_id"], bus)) is not bus:
                self._case.branches.append(Branch(it["id"], "its coupling", (first, bus), True))
        bare: dict[str, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
        for it in self._source.rows("terminals"):
            if it["bus_id"] and it["bus_id"] not in self._first:
                bare[it["voltage_level_id"]][it["bus_id"]].append(it["element_id"])
        for level, buses in sorted(bare.items()):
            hubs = _hubs(self._source, level)
            for joined, elements in buses.items():
                hub = hubs[frozenset(elements)].pop()
                self._add(f"{level} between {hub}", "", level, joined)


def _hubs(source: Source, level: str) -> dict[frozenset[str], list[str]]:
    """By a bus's elements, what is wired to its busiest node. That stands in for a busbar."""
    wiring = source.network.get_node_breaker_topology(level)
    wired, joined = DisjointSet(wiring.nodes.index), DisjointSet(wiring.nodes.index)
    for it in wiring.internal_connections.itertuples():
        wired.merge(it.node1, it.node2)
        joined.merge(it.node1, it.node2)
    elements = {node: it for node, it in wiring.nodes["connectable_id"].items() if it}
    attached: dict[int, list[str]] = defaultdict(list)
    for node, element in elements.items():
        attached[wired[node]].append(element)
    for it in wiring.switches.itertuples():
        for node in it.node1, it.node2:
            attached[wired[node]].append(it.Index)
        if not it.open:
            joined.merge(it.node1, it.node2)
    hubs, taken = defaultdict(list), set()
    for nodes in joined.subsets():
        ids = min((sorted(attached[it]) for it in nodes), key=lambda it: (-len(it), it))
        name = " and ".join(ids[:2])
        # Two parallel switches would give both their ends one name.
        while name in taken:
            name += "'"
        taken.add(name)
        hubs[frozenset(elements[it] for it in nodes if it in elements)].append(name)
    return hubs


def is_connected(row: Row, side: str = "") -> bool:
    return bool(row[f"bus{side}_id"])


def groups(buses: list[Bus], branches: Iterable[Branch]) -> list[set[Bus]]:
    sets = DisjointSet(buses)
    for branch in branches:
        if branch.is_live:
            sets.merge(*branch.ends)
    return list(sets.subsets())


def set_kinds(case: Case) -> None:
    """Gives each island's largest plant its reference bus."""
    plants = [it for it in case.generators if it.is_live]
    sizes = {
        it.bus: (it.p_range[1], -it.bus.number)
        for it in sorted(plants, key=lambda it: it.p_range[1])
    }
    linked = {end for it in case.dc_lines if it.is_live for end in it.ends}
    for bus in sizes:
        bus.kind = PLANT_BUS
    for island in groups(case.buses, case.branches):
        if fed := [it for it in island if it in sizes]:
            max(fed, key=lambda it: sizes[it]).kind = REFERENCE_BUS
        elif not any(it.load or it in linked for it in island) and len(island) == 1:
            island.pop().kind = DEAD_BUS
