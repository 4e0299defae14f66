#!/usr/bin/env python3
"""Writes a seeded fleet of ten kinds of area, for `flexgate drill`.

A model wrote this from the manual alone, without seeing flexgate's code or its generator. Each plan
passes this file's own power flow in every period, at both ends of the band, with all loads off in
eight directions and the sun short where they rise.
"""

from __future__ import annotations

import argparse
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import scipy.sparse as sp
from numpy.typing import NDArray
from scipy.sparse.linalg import splu

Real = NDArray[np.float64]
Complex = NDArray[np.complex128]
Profiles = dict[str, Real]
Wire = tuple[float, float, float, float]  # ohm/km, ohm/km, microfarad/km, kA

BASE_MVA, ROWS = 10.0, 104
RABBIT, DOG, WOLF = (0.54, 0.39, 0.009, 0.185), (0.27, 0.36, 0.01, 0.3), (0.18, 0.34, 0.011, 0.43)
XLPE185, XLPE300, SUBSEA = (
    (0.164, 0.11, 0.3, 0.36),
    (0.1, 0.1, 0.37, 0.47),
    (0.06, 0.115, 0.26, 0.6),
)
LV240, LV95, ABC70 = (0.125, 0.08, 0.0, 0.36), (0.32, 0.082, 0.0, 0.21), (0.44, 0.09, 0.0, 0.19)
MAINS, BUSDUCT = (0.025, 0.03, 0.0, 1.4), (0.015, 0.012, 0.0, 4.0)


@dataclass
class Device:
    bus: int
    kind: str
    mw: float
    mvar: float
    profile: str
    hours: float = 0.0


class Area:
    """A network under construction. Bus 0 is the interface."""

    def __init__(self, seed: list[int]) -> None:
        self.rng = np.random.default_rng(seed)
        self.kv: list[float] = []
        self.shunt_mvar: dict[int, float] = {}
        self.branches: list[tuple[float, ...]] = []  # from, to, r, x, b, MVA, ratio, degrees
        self.devices: list[Device] = []
        self.held = [0]  # the buses that keep the band
        middle, half = self.pick(1.01, 1.02, 1.03), self.pick(0.005, 0.01, 0.0125, 0.015)
        self.band = (round(middle - half, 4), round(middle + half, 4))
        self.load_error, self.sun_error = round(self.u(0.03, 0.1), 3), round(self.u(0.1, 0.25), 3)
        self.roofs, self.flexible = self.u(0.1, 0.5), self.pick(0.1, 0.4, 1.0)
        self.mv_range = self.pick(0.06, 0.07, 0.1)

    def u(self, low: float, high: float) -> float:
        return float(self.rng.uniform(low, high))

    def pick(self, *values: float) -> float:
        return float(self.rng.choice(values))

    def bus(self, kv: float) -> int:
        self.kv.append(kv)
        return len(self.kv) - 1

    def line(self, a: int, wire: Wire, km: float, b: int | None = None) -> int:
        b = self.bus(self.kv[a]) if b is None else b
        ohm, (r, x, c, ka) = self.kv[a] ** 2 / BASE_MVA, wire
        self.branches.append(
            (
                a,
                b,
                r * km / ohm,
                x * km / ohm,
                314e-6 * c * km * ohm,
                3**0.5 * self.kv[a] * ka,
                0,
                0,
            )
        )
        return b

    def trafo(
        self, a: int, b: int, mva: float, uk: float = 0.05, ratio: float = 1.0, shift: float = 0.0
    ) -> int:
        z = uk * BASE_MVA / mva
        self.branches.append(
            (a, b, z * (0.25 if mva < 1 else 0.12 if mva < 5 else 0.04), z, 0, mva, ratio, shift)
        )
        return b

    def add(self, bus: int, kind: str, mw: float, profile: str, tan: float = 0.33) -> None:
        hours = self.pick(1, 2, 4) if kind in ("battery", "charger") else 0.0
        self.devices.append(
            Device(bus, kind, mw, 0.0 if kind == "charger" else mw * tan, profile, hours)
        )

    def customer(self, bus: int, mw: float, profile: str = "home") -> None:
        self.add(bus, "load", mw * self.u(0.4, 1.6), profile, self.u(0.1, 0.45))
        if self.u(0, 1) < self.roofs:
            if self.u(0, 1) > self.flexible:
                self.add(bus, "load", -mw * self.u(1, 2.5), "sun", 0.0)
            else:
                self.add(bus, "solar", mw * self.u(1, 2.5), "sun", self.pick(0, 0.33, 0.48))
                if self.u(0, 1) < 0.25:
                    self.add(bus, "battery", mw, "", self.pick(0, 0.4))
        if self.u(0, 1) < 0.08 * self.flexible:
            self.add(bus, "charger", 2 * mw, "cars")

    def kiosk(
        self, at: int, mva: float, buses: int, wire: Wire = LV240, ways: int = 3
    ) -> list[int]:
        """A transformer and its streets. Returns the streets' far ends."""
        ends = [self.trafo(at, self.bus(0.4), mva, self.u(0.04, 0.06), 1.0, 150)] * ways
        for k in range(buses):
            ends[k % ways] = self.line(ends[k % ways], wire, self.u(0.015, 0.07))
            self.customer(ends[k % ways], 0.45 * mva / buses)
        return ends

    def route(self, at: int, wire: Wire, km: float, stops: int) -> list[int]:
        return [at := self.line(at, wire, km * self.u(0.3, 1.7)) for _ in range(stops)]


def rural(a: Area, n: int, root: int | None = None) -> None:
    """Irish or Australian overhead trunks and spurs, with pole transformers and a capacitor."""
    root = a.bus(a.pick(11, 20, 22)) if root is None else root
    while len(a.kv) < n:
        trunk = a.route(root, DOG, a.kv[root] / 20, 22)
        a.shunt_mvar[trunk[14]] = a.pick(0, 0.15, 0.3)
        for tee in trunk:
            for pole in a.route(tee, RABBIT, 0.7, int(a.u(1, 6)) if len(a.kv) < n else 0):
                a.kiosk(pole, a.pick(0.025, 0.05, 0.1, 0.2), int(a.u(2, 6)), ABC70, 2)


def ring(a: Area, n: int, root: int | None = None, linked: bool = False) -> None:
    """German or Dutch ring mains, some run closed. If linked, the streets mesh too, as in
    Liverpool.
    """
    root = a.bus(a.pick(10, 11, 20)) if root is None else root
    while len(a.kv) < n:
        units, last = a.route(root, XLPE185, 0.55, int(a.u(8, 14))), None
        if linked or a.u(0, 1) < 0.6:
            a.line(units[-1], XLPE185, a.u(0.5, 2), root)
        for unit in units:
            if len(a.kv) < n:
                ends = a.kiosk(unit, a.pick(0.4, 0.63), int(a.u(9, 24)))
                if linked and last:
                    a.line(ends[0], LV240, 0.05, last)
                last = ends[1]


def linked(a: Area, n: int) -> None:
    ring(a, n, linked=True)


def lattice(a: Area, n: int) -> None:
    """A Manhattan street grid at 208 V, whose vaults hang in turn on six 13.8 kV feeders."""
    feeders, side = [a.bus(13.8)] * 6, int((n / 1.14) ** 0.5) + 1
    grid = {(i, j): a.bus(0.208) for i in range(side) for j in range(side)}
    for (i, j), bus in grid.items():
        a.customer(bus, 0.035, "office" if i < side / 2 else "home")
        if i:
            a.line(bus, MAINS, a.u(0.04, 0.08), grid[i - 1, j])
        if j and (i == 0 or a.u(0, 1) < 0.8):
            a.line(bus, MAINS, a.u(0.06, 0.16), grid[i, j - 1])
        if (i + 3 * j) % 7 == 0:
            k = (i + j) % 6
            feeders[k] = a.line(feeders[k], XLPE300, a.u(0.05, 0.2))
            a.trafo(feeders[k], bus, a.pick(0.5, 1.0))


def spot(a: Area, n: int) -> None:
    """American towers: two or three transformers from different feeders on each 480 V collector."""
    feeders = [a.bus(a.pick(13.2, 27))] * 4
    while len(a.kv) < n:
        collector, mva = a.bus(0.48), a.pick(0.75, 1.0, 1.5)
        for k in a.rng.permutation(4)[: int(a.u(2, 4))]:
            feeders[k] = a.line(feeders[k], XLPE300, a.u(0.03, 0.2))
            a.line(
                a.trafo(feeders[k], a.bus(0.48), mva, a.u(0.05, 0.06), 1.0, 30),
                BUSDUCT,
                0.002,
                collector,
            )
        for floor in a.route(collector, BUSDUCT, 0.004, int(a.u(15, 45))):
            a.customer(floor, mva / 40, "office")


def industry(a: Area, n: int) -> None:
    """Works behind unlike parallel transformers, with capacitors and gas engines."""
    root = a.bus(33)
    while len(a.kv) < n:
        gate, board = a.line(root, XLPE300, a.u(1, 6)), a.bus(a.pick(6.6, 11))
        a.trafo(gate, board, 10, 0.08)
        a.line(
            a.trafo(gate, a.bus(a.kv[board]), 7.5, 0.1, a.pick(1.0, 0.9875)), BUSDUCT, 0.003, board
        )
        a.shunt_mvar[board] = a.pick(0.6, 1.2)
        a.add(board, "chp", a.u(1, 4), "heat", 0.5)
        a.add(board, "load", a.u(1, 3), "shift", 0.7)
        for _ in range(3):
            for shop in a.route(board, XLPE185, 0.2, 4):
                if len(a.kv) < n:
                    for tap in a.route(
                        a.trafo(shop, a.bus(0.4), 1.6, 0.06, 0.975), BUSDUCT, 0.008, 22
                    ):
                        a.customer(tap, 0.02, "shift")


def island(a: Area, n: int) -> None:
    """A Scottish island: long sea cables, a reactor, a wind farm and a grid battery."""
    km = a.u(20, 55)
    shore = a.route(a.bus(33), SUBSEA, km / 8, 8)[-1]
    if a.u(0, 1) < 0.5:
        a.line(0, XLPE185, km, shore)
    a.shunt_mvar[shore] = -0.06 * km
    a.add(a.line(shore, WOLF, 4), "wind", a.u(5, 14), "wind")
    a.add(shore, "battery", a.u(3, 10), "", 0.6)
    rural(a, n, a.trafo(shore, a.bus(11), 15, 0.08, 0.9875))


def plant(a: Area, n: int) -> None:
    """Spanish countryside with one large solar park and its battery, behind a smaller
    transformer.
    """
    rural(a, n - 8)
    mw = a.kv[0] * a.u(0.3, 0.6)
    yard = a.trafo(a.route(0, WOLF, a.u(0.5, 1.5), 6)[-1], a.bus(0.69), mw, 0.07)
    a.add(yard, "solar", mw, "sun", 0.48)
    a.add(yard, "battery", mw * a.u(0.4, 1), "cycle", 1.0)


def depot(a: Area, n: int) -> None:
    """A town whose bus depots have more chargers than their transformers could feed at once."""
    ring(a, n - 90)
    units = [bus for bus, kv in enumerate(a.kv) if bus and kv > 1]
    for _ in range(3):
        board = a.trafo(int(a.pick(*units)), a.bus(0.4), 2.0, 0.06)
        a.add(board, "battery", 0.5, "")
        for _ in range(30):
            a.add(a.line(board, LV240, a.u(0.01, 0.1)), "charger", 0.15, "cars")


def split(a: Area, n: int) -> None:
    """A regulated 110 kV substation whose busbars are run apart: one for the town, one for the
    country.
    """
    a.bus(110)
    a.held = [a.trafo(0, a.bus(20), a.pick(16, 25), a.u(0.11, 0.16)) for _ in range(2)]
    ring(a, n // 2, a.held[0])
    rural(a, n, a.held[1])
    a.add(a.line(a.held[1], SUBSEA, 6), "wind", a.u(6, 14), "wind")


KINDS: list[Callable[[Area, int], None]] = [
    rural,
    ring,
    linked,
    lattice,
    spot,
    industry,
    island,
    plant,
    depot,
    split,
]


def weather(a: Area) -> Profiles:
    hour = np.arange(ROWS) / 4 % 24

    def bump(at: float, width: float) -> Real:
        return np.exp(-((((hour - at + 12) % 24 - 12) / width) ** 2))

    def noise(size: float) -> Real:
        return 1 + size * np.convolve(a.rng.normal(size=ROWS + 5), np.ones(6) / 6**0.5, "valid")

    shapes = {
        "home": (0.25 + 0.3 * bump(8, 2) + 0.2 * bump(13, 3) + 0.7 * bump(19, 2.5)) * noise(0.04),
        "office": (0.35 + 0.6 * bump(13, 4.5)) * noise(0.03),
        "shift": np.where((hour >= 6) & (hour < 22), 0.9, 0.4) * noise(0.05),
        "sun": np.maximum(0, 1 - ((hour - 12.5) / a.u(4.5, 8)) ** 2) ** 1.5 * 0.85 * noise(0.15),
        "wind": a.u(0.3, 0.7) * noise(0.4),
        "heat": np.where((hour >= 5) & (hour < 23), 0.8, 0.0),
        "cars": 0.03 + 0.25 * bump(1, 3.5),
        "plugged": 0.2 + 0.8 * bump(1, 6),
    }
    return {k: v.clip(0, 1).round(4) for k, v in shapes.items()} | {
        "cycle": (0.1 * (bump(19, 1.5) - bump(12, 1.5))).round(4)
    }


class Flow:
    """A fixed-point power flow of many cases at once."""

    def __init__(self, a: Area) -> None:
        f, t, r, x, b, self.mva, ratio, shift = np.array(a.branches).T
        y, tap = 1 / (r + 1j * x), np.where(ratio == 0, 1, ratio) * np.exp(1j * np.radians(shift))
        eye = sp.identity(len(a.kv), format="csr")
        cf, ct = eye[f.astype(int)], eye[t.astype(int)]
        self.yf = sp.diags((y + 0.5j * b) / abs(tap) ** 2) @ cf - sp.diags(y / tap.conj()) @ ct
        self.yt = sp.diags(y + 0.5j * b) @ ct - sp.diags(y / tap) @ cf
        self.first = max(a.held) + 1  # held buses come first, and so do their transformers
        live = sp.diags(1.0 * (np.arange(len(f)) >= self.first - 1))
        shunts = sp.diags([1j * a.shunt_mvar.get(k, 0) / BASE_MVA for k in range(len(a.kv))])
        self.y = (cf.T @ live @ self.yf + ct.T @ live @ self.yt + shunts).tocsc()
        self.lu = splu(self.y[self.first :, self.first :], permc_spec="MMD_AT_PLUS_A")
        self.range = np.where(np.array(a.kv) > 1, a.mv_range, 0.1)

    def solve(self, given_mva: Complex, held: list[float]) -> tuple[Real, Real, Complex]:
        """Each case's worst voltage past its limit, worst loading, and exchange."""
        k, v = self.first, np.zeros_like(given_mva)
        v[k - len(held) : k] = np.array(held)[:, None]
        v[k:] = idle = self.lu.solve(-(self.y[k:, :k] @ v[:k, :1]))
        for _ in range(60):
            step = idle + self.lu.solve((given_mva[k:] / BASE_MVA / v[k:]).conj()) - v[k:]
            v[k:] += step
            if abs(step).max() < 1e-7:
                break
        current, fed = np.maximum(abs(self.yf @ v), abs(self.yt @ v)), self.y[:k] @ v
        current[: k - 1] = abs(fed[1:])
        past = np.where(
            abs(step).max(0) < 1e-7, (abs(abs(v[k:]) - 1) - self.range[k:, None]).max(0), np.inf
        )
        return (
            past,
            (current * BASE_MVA / self.mva[:, None]).max(0),
            (v[:k] * fed.conj()).sum(0) * BASE_MVA,
        )


def failing(a: Area, flow: Flow, profiles: Profiles) -> str | None:
    """Whether demand or generation is the larger where the plan fails under the errors, if it
    does.
    """
    plan, sun, size = (np.zeros((len(a.kv), ROWS), complex) for _ in range(3))
    for d in a.devices:
        power = complex(d.mw, d.mvar * (d.kind == "load")) * profiles.get(d.profile, np.zeros(ROWS))
        plan[d.bus] += -power if d.kind in ("load", "charger") else power
        sun[d.bus] += abs(power) * (d.profile in ("sun", "wind"))
        size[d.bus] += abs(power) * (d.kind == "load")
    for turn in np.exp(0.25j * np.pi * np.array([5, 1, 4, 0, 2, 3, 6, 7])):
        short = a.sun_error * (turn.real + 0.1 * turn.imag < 0)
        for held in a.band:
            past, loading, _ = flow.solve(
                plan + a.load_error * turn * size - short * sun, [held] * len(a.held)
            )
            bad = np.maximum(10 * (past + 0.001), loading - 0.98)
            if not bad.max() <= 0:
                return "generation" if plan[:, bad.argmax()].real.sum() > 0 else "demand"
    return None


def build(
    kind: Callable[[Area, int], None], buses: int, seed: list[int], growth: float
) -> tuple[Area, list[Profiles]]:
    """An area and two forecasts, with demand or generation cut back until both plans are
    feasible.
    """
    for attempt in range(50):
        a = Area([*seed, attempt])
        kind(a, buses)
        for d in a.devices:
            d.mw, d.mvar = growth * d.mw, growth * d.mvar
        flow, days = Flow(a), [weather(a), weather(a)]
        for _ in range(max(14, round(2.2 * growth**2))):
            cause = failing(a, flow, days[0]) or failing(a, flow, days[1])
            if cause is None:
                return a, days
            for d in a.devices:
                if d.kind != "battery" and (d.profile in ("sun", "wind", "heat")) == (
                    cause == "generation"
                ):
                    d.mw, d.mvar = 0.87 * d.mw, 0.87 * d.mvar
    raise RuntimeError(f"no feasible {kind.__name__} for seed {seed}")


def case(base_mva: float, **tables: Iterable[Iterable[float]]) -> str:
    text = f"function mpc = grid\nmpc.version = '2';\nmpc.baseMVA = {base_mva};\n"
    for name, rows in tables.items():
        text += (
            f"mpc.{name} = [\n"
            + "".join(" ".join(f"{x:.12g}" for x in row) + ";\n" for row in rows)
            + "];\n"
        )
    return text


def forecast(profiles: Profiles) -> str:
    times = (datetime(2027, 5, 3, tzinfo=UTC) + timedelta(minutes=15 * k) for k in range(ROWS))
    rows = (
        f"{t:%Y-%m-%dT%H:%M:%SZ}," + ",".join(f"{p[k]:.4f}" for p in profiles.values())
        for k, t in enumerate(times)
    )
    return "\n".join(["time," + ",".join(profiles), *rows, ""])


def write_area(a: Area, profiles: Profiles, folder: Path, operator: str) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "profiles.csv").write_text(forecast(profiles))
    (folder / "area.toml").write_text(
        f'id = "{folder.name}"\noperator = "{operator}"\nnetwork = "network.m"\n'
        f"interface_voltage_pu = {list(a.band)}\n"
        + "regulated_substation = true\n" * (a.held != [0])
        + f"[forecast_error]\nload = {a.load_error}\nsolar = {a.sun_error}\n"
    )
    spans = [a.mv_range if kv > 1 else 0.1 for kv in a.kv]
    bus = [
        (k + 1, 1 if k else 3, 0, 0, 0, a.shunt_mvar.get(k, 0), 1, 1, 0, a.kv[k], 1, 1 + s, 1 - s)
        for k, s in enumerate(spans)
    ]
    branch = [
        (f + 1, t + 1, r, x, b, mva, 0, 0, ratio, shift, 1, -360, 360)
        for f, t, r, x, b, mva, ratio, shift in a.branches
    ]
    gen = [(1, 0, 0, 999, -999, sum(a.band) / 2, BASE_MVA, 1, 999, -999)]
    (folder / "network.m").write_text(case(BASE_MVA, bus=bus, gen=gen, branch=branch))
    rows = ["id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,p_min_mw,profile,limit_profile"]
    for k, d in enumerate(a.devices):
        store, inverter = d.kind == "battery", d.kind not in ("load", "charger")
        cells = (
            d.mw,
            d.mvar,
            1.05 * d.mw * inverter,
            d.mw * d.hours,
            0.5 * store,
            0.95 * store,
            0.4 * d.mw * (d.kind == "chp"),
        )
        numbers = ",".join(f"{x:.9g}" if x else "" for x in cells)
        rows.append(
            f"d{k},{d.bus + 1},{d.kind},{numbers},{d.profile},{'plugged' * (d.kind == 'charger')}"
        )
    (folder / "devices.csv").write_text("\n".join([*rows, ""]))


def write_fleet(out: Path, names: list[str]) -> None:
    """A 220 kV ring with a power station and four areas a bus, and a storm before two gates."""
    n = max(3, -(-len(names) // 4))
    buses = range(1, n + 1)
    (out / "transmission.m").write_text(
        case(
            100,
            bus=[
                (k, 3 if k == 1 else 2, 100, 20, 0, 0, 1, 1, 0, 220, 1, 1.05, 0.95) for k in buses
            ],
            gen=[(k, 120, 0, 200, -200, 1.02, 100, 1, 400, 0) for k in buses],
            branch=[
                (k, k % n + 1, 0.004, 0.03, 0.05, 400, 0, 0, 0, 0, 1, -360, 360) for k in buses
            ],
            gencost=[(2, 0, 0, 3, 0.25, 15 + 10 * (k % 4), 0) for k in buses],
        )
    )
    (out / "interfaces.csv").write_text(
        "area,bus\n" + "".join(f"{name},{k % n + 1}\n" for k, name in enumerate(names))
    )
    storm = "".join(
        f"0,weather,{name},weather/{name}.csv\n" for name in names[: len(names) * 300 // 380]
    )
    (out / "events.csv").write_text(
        f"at_s,event,target,value\n{storm}0,gate,,ready\n0,wait,,results\n0,gate,,ready\n"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    for option, default in (("areas", 40), ("seed", 1), ("least", 500), ("most", 3000)):
        parser.add_argument(f"--{option}", type=int, default=default)
    parser.add_argument(
        "--growth", type=float, default=1.0, help="scales every device first: 2.5 fills most grids"
    )
    parser.add_argument("--kinds", default=",".join(kind.__name__ for kind in KINDS))
    args = parser.parse_args()
    kinds, names = [kind for kind in KINDS if kind.__name__ in args.kinds.split(",")], []
    (args.out / "weather").mkdir(parents=True, exist_ok=True)
    for k, share in enumerate(np.random.default_rng(args.seed).random(args.areas)):
        kind = kinds[k % len(kinds)]
        area, days = build(
            kind, int(args.least * (args.most / args.least) ** share), [args.seed, k], args.growth
        )
        names.append(f"s{k:03}-{kind.__name__}")
        write_area(area, days[0], args.out / "areas" / names[-1], f"op{k % 40:02}")
        (args.out / "weather" / f"{names[-1]}.csv").write_text(forecast(days[1]))
        print(
            names[-1],
            len(area.kv),
            "buses",
            len(area.branches) - len(area.kv) + 1,
            "loops",
            flush=True,
        )
    write_fleet(args.out, names)


if __name__ == "__main__":
    main()
