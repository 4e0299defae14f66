"""A grid in MATPOWER's terms, with the source's ids and its solved flows."""

import cmath
import math
from collections.abc import Sequence
from dataclasses import dataclass, field

BASE_MVA = 100.0
LOAD_BUS, PLANT_BUS, REFERENCE_BUS, DEAD_BUS = 1, 2, 3, 4
Range = tuple[float, float]
# Each row has its cells and a comment.
Table = list[tuple[list[float], str]]


@dataclass(eq=False)
class Bus:
    id: str
    name: str
    kv: float
    limits: Range
    # In pu, if the source's power flow gives one.
    voltage: complex | None = None
    number: int = 0
    kind: int = LOAD_BUS
    load: complex = 0
    shunt: complex = 0

    @property
    def magnitude(self) -> float:
        return abs(self.voltage or 1)

    def row(self) -> list[float]:
        powers = [self.load.real, self.load.imag, self.shunt.real, self.shunt.imag]
        voltage = [self.magnitude, math.degrees(cmath.phase(self.voltage or 1))]
        return [self.number, self.kind, *powers, 1, *voltage, self.kv, 1, *self.limits[::-1]]


@dataclass
class Branch:
    id: str
    name: str
    ends: tuple[Bus, Bus]
    is_live: bool
    impedance: complex = 0
    charging: float = 0
    tap: complex = 1
    # In MVA, for good and after a contingency. 0 is no limit.
    ratings: Range = (0, 0)
    # What enters at each end in the source's power flow.
    solved: tuple[complex, complex] = (cmath.nan, cmath.nan)
    # The parts of its shunts that went into its buses' own.
    at_buses: list[complex] = field(default_factory=lambda: [0, 0])

    def row(self) -> list[float]:
        figures = [self.impedance.real, self.impedance.imag, self.charging]
        ratings = [self.ratings[0], 0, self.ratings[1]]
        tap = [0, 0] if self.tap == 1 else [abs(self.tap), math.degrees(cmath.phase(self.tap))]
        return [*(it.number for it in self.ends), *figures, *ratings, *tap, self.is_live, -360, 360]


@dataclass
class Generator:
    id: str
    name: str
    bus: Bus
    is_live: bool
    power: complex
    p_range: Range
    q_range: Range
    # PC1 to QC2MAX.
    capability: tuple[float, ...] = (0,) * 6
    price: float = 0

    def row(self) -> list[float]:
        head = [self.bus.number, self.power.real, self.power.imag, *self.q_range[::-1]]
        middle = [self.bus.magnitude, BASE_MVA, self.is_live, *self.p_range[::-1]]
        return [*head, *middle, *self.capability, 0, 0, 0, 0, 0]


@dataclass
class DcLine:
    id: str
    name: str
    ends: tuple[Bus, Bus]
    is_live: bool
    # What each end gives to its bus.
    powers: tuple[complex, complex]
    p_range: Range
    q_ranges: tuple[Range, Range]
    idle_loss_mw: float
    lost_share: float

    def row(self) -> list[float]:
        first, second = self.powers
        head = [*(it.number for it in self.ends), self.is_live]
        powers = [-first.real, second.real, first.imag, second.imag]
        limits = [*self.p_range, *self.q_ranges[0], *self.q_ranges[1]]
        losses = [self.idle_loss_mw, self.lost_share]
        return [*head, *powers, *(it.magnitude for it in self.ends), *limits, *losses]


@dataclass
class Case:
    buses: list[Bus] = field(default_factory=list)
    branches: list[Branch] = field(default_factory=list)
    generators: list[Generator] = field(default_factory=list)
    dc_lines: list[DcLine] = field(default_factory=list)
    # The ids of what is in service and has no row of its own, such as loads.
    merged: set[str] = field(default_factory=set)
    # Such numbers can change between exports, which the scheduler sees by the buses' names.
    has_own_numbers: bool = False

    def bus_names(self) -> list[str]:
        buses = sorted(self.buses, key=lambda it: it.number) if self.has_own_numbers else []
        return [it.name for it in buses]

    def tables(self) -> dict[str, Table]:
        def label(it: Bus | Branch | Generator | DcLine) -> str:
            return it.id if it.name.strip() in ("", it.id) else f"{it.id} ({it.name.strip()})"

        return {
            "bus": [(it.row(), label(it)) for it in sorted(self.buses, key=lambda it: it.number)],
            "gen": [(it.row(), label(it)) for it in self.generators],
            "branch": [(it.row(), label(it)) for it in self.branches],
            "gencost": [(cost_row(it.price), label(it)) for it in self.generators],
        } | ({"dcline": [(it.row(), label(it)) for it in self.dc_lines]} if self.dc_lines else {})


def cost_row(price: float) -> list[float]:
    return [2, 0, 0, 2, price, 0]


def text(base_mva: float, tables: dict[str, Table], bus_names: Sequence[str]) -> str:
    lines = ["function mpc = transmission", "mpc.version = '2';", f"mpc.baseMVA = {base_mva};"]
    for name, table in tables.items():
        lines.append(f"mpc.{name} = [")
        for cells, comment in table:
            note = f" % {' '.join(comment.split())}" if comment else ""
            lines.append(f"\t{' '.join(f'{it + 0.0:.12g}' for it in cells)};{note}")
        lines.append("];")
    if any(bus_names):
        names = [" ".join(it.split()).replace("'", "''") for it in bus_names]
        lines += ["mpc.bus_name = {", *(f"\t'{it}';" for it in names), "};"]
    return "\n".join(lines) + "\n"
