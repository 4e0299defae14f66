"""MATPOWER cases as arrays, and the AC equations, written apart from flexgate."""

import re
from dataclasses import dataclass

import numpy as np
import scipy.sparse as sparse

TABLES = ("bus", "gen", "branch", "gencost", "dcline")
PD, QD, GS, BS, VMAX, VMIN = 2, 3, 4, 5, 11, 12
QMAX, QMIN, ON, PMAX, PMIN = 3, 4, 7, 8, 9
RATE = 5


def parse(text):
    text = re.sub(r"%.*", "", text)
    case = {"baseMVA": float(re.search(r"mpc.baseMVA\s*=\s*([\d.]+)", text)[1])}
    for name, body in re.findall(r"mpc\.(\w+)\s*=\s*\[(.*?)\]", text, re.S):
        if name in TABLES:
            case[name] = np.array(
                [[float(x) for x in row.split()] for row in re.split(r"[;\n]", body) if row.strip()]
            )
    return case


def text(case):
    out = f"function mpc = transmission\nmpc.version = '2';\nmpc.baseMVA = {case['baseMVA']};\n"
    for name in TABLES:
        if name in case:
            out += (
                f"mpc.{name} = [\n"
                + "".join("\t" + " ".join(f"{x:.12g}" for x in row) + ";\n" for row in case[name])
                + "];\n"
            )
    return out


@dataclass
class Day:
    case: dict
    interfaces: dict
    loads: list

    def on(self, element):
        table, column = {"branch": ("branch", 10), "generator": ("gen", ON)}[element]
        return self.case[table][:, column] > 0

    def places(self, ids):
        place = {int(bus): at for at, bus in enumerate(self.case["bus"][:, 0])}
        return np.array([place[int(bus)] for bus in ids], dtype=int)

    def admittances(self):
        """In MVA: of the buses, and of the branches' from and to ends. Then each branch's two buses."""
        bus, branch = self.case["bus"], self.case["branch"]
        on = self.on("branch") * self.case["baseMVA"]
        impedance = branch[:, 2] + 1j * branch[:, 3]
        series, charging = on / np.where(impedance == 0, 1e-9j, impedance), on * 0.5j * branch[:, 4]
        tap = np.where(branch[:, 8] == 0, 1, branch[:, 8]) * np.exp(1j * np.radians(branch[:, 9]))
        f, t = self.places(branch[:, 0]), self.places(branch[:, 1])
        at_f, at_t = (
            sparse.csr_matrix((np.ones(len(f)), (np.arange(len(f)), end)), (len(f), len(bus)))
            for end in (f, t)
        )
        y_f = (
            sparse.diags((series + charging) / abs(tap) ** 2) @ at_f
            - sparse.diags(series / tap.conj()) @ at_t
        )
        y_t = sparse.diags(series + charging) @ at_t - sparse.diags(series / tap) @ at_f
        return (
            (at_f.T @ y_f + at_t.T @ y_t + sparse.diags(bus[:, GS] + 1j * bus[:, BS])).tocsr(),
            y_f,
            y_t,
            f,
            t,
        )

    def demand(self, period, exchanges):
        bus = self.case["bus"]
        demand = (bus[:, PD] + 1j * bus[:, QD]) * self.loads[period]
        np.add.at(
            demand,
            self.places(self.interfaces.values()),
            [exchanges[area][period] for area in self.interfaces],
        )
        return demand

    def generation_cost(self, p_mw):
        """For an hour. Polynomial costs only."""
        costs = zip(self.case["gencost"], p_mw, self.on("generator"))
        return sum(np.polyval(row[4 : 4 + int(row[3])], p) for row, p, on in costs if on)

    def replay(self, period, exchanges, voltages, generation):
        """What the AC equations say of one period's voltages and outputs."""
        bus, gen, rating = self.case["bus"], self.case["gen"], self.case["branch"][:, RATE]
        y, y_f, y_t, f, t = self.admittances()
        lacking = voltages * (y @ voltages).conj() + self.demand(period, exchanges)
        np.add.at(lacking, self.places(gen[:, 0]), -generation)
        loading = np.maximum(
            abs(voltages[f] * (y_f @ voltages).conj()), abs(voltages[t] * (y_t @ voltages).conj())
        )
        size, on = abs(voltages), self.on("generator")
        gen = np.where(on[:, None], gen, 0)
        past = [
            generation.real - gen[:, PMAX],
            gen[:, PMIN] - generation.real,
            generation.imag - gen[:, QMAX],
            gen[:, QMIN] - generation.imag,
        ]
        rounding = 2e-3 + 1.2e-6 * abs(y.diagonal())  # The files have six decimals.
        return Replay(
            lacking,
            float(abs(lacking)[abs(lacking) > rounding].sum()),
            float(np.max(np.where(rating > 0, loading - rating, 0), initial=0)),
            float(max(0, (size - bus[:, VMAX]).max(), (bus[:, VMIN] - size).max())),
            float(max(0, np.max(past))),
            self.generation_cost(generation.real),
        )


@dataclass
class Replay:
    lacking: np.ndarray
    unserved_mva: float
    overload_mva: float
    voltage_excess_pu: float
    past_limits_mw: float
    cost_per_hour: float

    def is_lawful(self):
        """Within the documented 1 kW, and the files' rounding."""
        return (
            self.unserved_mva == 0
            and self.overload_mva < 3e-3
            and self.voltage_excess_pu < 1e-5
            and self.past_limits_mw < 1e-3
        )


class Answer:
    """A scheduler's schedule.json, and each area's published exchanges. Arrays are by period, then row."""

    def __init__(self, files, exchanges):
        def series(name, column):
            return np.array([row[column] for row in files[name]], dtype=float).T

        self.exchanges, self.costs = exchanges, files["costs"]
        self.voltages = series("buses", "voltage_pu") * np.exp(
            1j * np.radians(series("buses", "angle_degrees"))
        )
        self.generation = series("generators", "p_mw") + 1j * series("generators", "q_mvar")
