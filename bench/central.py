"""A fleet's day as one nonlinear program, solved by Ipopt. It shares no code with flexgate.

It reads only the plain files that `flexgate generate` writes. Each variable is a matrix with a
column for each period.
"""

import csv
import re
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeAlias

import casadi as ca
import numpy as np

Matrix: TypeAlias = Any
Row = dict[str, str]
HOURS = 0.25
PERIODS = 96
# A price for leaving the plan that no area would gain by paying.
ON_PLAN = 1000.0


def read_rows(path: Path) -> list[Row]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def read_profiles(folder: Path) -> dict[str, Matrix]:
    rows = read_rows(folder / "profiles.csv")[:PERIODS]
    names = [name for name in rows[0] if name != "time"]
    profiles = {name: np.array([[float(row[name]) for row in rows]]) for name in names}
    return {"": np.ones((1, PERIODS)), **profiles}


def read_bids(fleet: Path, units: Matrix) -> dict[int, list[Matrix]]:
    """By generator's row from 0: its planned MW, its price up and its price down."""
    profiles, bids = read_profiles(fleet), {}
    for row in read_rows(fleet / "units.csv") if (fleet / "units.csv").exists() else []:
        at, prices = int(row["generator"]) - 1, [row["price_up"], row["price_down"]]
        plan = np.clip(profiles[row["plan_profile"]] * units[at, 8], units[at, 9], units[at, 8])
        bids[at] = [
            plan,
            *(profiles[it] if it in profiles else float(it) * profiles[""] for it in prices),
        ]
    return bids


class Case:
    def __init__(self, path: Path) -> None:
        self.text = re.sub(r"%.*", "", path.read_text())
        self.base = float(re.findall(r"baseMVA = ([\d.]+)", self.text)[0])
        bus, branch = self.table("bus"), self.table("branch")
        branch = branch[branch[:, 10] == 1]
        # A tie section that a neighbour feeds has no path to the reference bus.
        live = bus[bus[:, 1] == 3, 0]
        for _ in bus:
            live = np.union1d(live, branch[np.isin(branch[:, :2], live).any(axis=1), :2])
        self.bus = bus[np.isin(bus[:, 0], live)]
        self.branch = branch[np.isin(branch[:, 0], live)]
        self.index = {int(number): row for row, number in enumerate(self.bus[:, 0])}

    def table(self, name: str) -> Matrix:
        body = re.findall(rf"mpc\.{name} = \[(.*?)\]", self.text, re.DOTALL)[0]
        return np.array([row.split() for row in body.split(";") if row.strip()], dtype=float)

    def at(self, numbers: Matrix) -> Matrix:
        """The matrix that sums values at these bus numbers into a value for each bus."""
        matrix = np.zeros((len(self.bus), len(numbers)))
        matrix[[self.index[int(number)] for number in numbers], range(len(numbers))] = 1
        return ca.sparsify(ca.DM(matrix))


@dataclass
class Flow:
    voltage: Matrix
    # What each bus's branches, shunt and own load draw, in MW and Mvar.
    p: Matrix
    q: Matrix


@dataclass
class Answer:
    cost: float
    seconds: float
    multipliers: Matrix


class Program:
    def __init__(self) -> None:
        self.variables: list[Matrix] = []
        self.rows: list[Matrix] = []
        self.numbers: dict[str, list[Matrix]] = {k: [] for k in ["lbx", "ubx", "x0", "lbg", "ubg"]}
        self.cost: Matrix = 0
        self.away: Matrix = 0
        # What the stores of the area being added hold after the last period.
        self.stored: Matrix = 0

    def variable(self, rows: int, low: Matrix, high: Matrix, start: Matrix = 0) -> Matrix:
        self.variables.append(ca.SX.sym("x", rows, PERIODS))
        self.keep((rows, PERIODS), lbx=low, ubx=high, x0=start)
        return self.variables[-1]

    def require(self, low: Matrix, value: Matrix, high: Matrix) -> None:
        self.rows.append(value)
        self.keep(value.shape, lbg=low, ubg=high)

    def keep(self, shape: tuple[int, int], **numbers: Matrix) -> None:
        for key, values in numbers.items():
            self.numbers[key].append(np.broadcast_to(values, shape).ravel(order="F"))

    def solve(self, on_plan: bool = False) -> Answer:
        """On plan, every area is first kept as near its plan as it can be."""
        x, goal = ca.veccat(*self.variables), self.cost + (ON_PLAN * self.away if on_plan else 0)
        problem = {"x": x, "g": ca.veccat(*self.rows), "f": goal}
        quiet = {"print_level": 0, "sb": "yes", "tol": 1e-6, "mu_strategy": "adaptive"}
        options: dict[str, Any] = {"ipopt": quiet, "print_time": False, "record_time": True}
        solver = ca.nlpsol("day", "ipopt", problem, {**options, "error_on_fail": True})
        answer = solver(**{key: np.concatenate(parts) for key, parts in self.numbers.items()})
        cost = float(ca.Function("cost", [x], [self.cost])(answer["x"]))
        return Answer(cost, float(solver.stats()["t_wall_total"]), np.ravel(answer["lam_g"]))

    def add_flow(self, case: Case, load: Matrix, ranges: Matrix, limits_current: bool) -> Flow:
        bus, branch = case.bus, case.branch
        free = np.where(bus[:, [1]] == 3, 0, np.inf)
        angle = self.variable(len(bus), -free, free)
        voltage = self.variable(
            len(bus), ranges[:, [0]], ranges[:, [1]], ranges[bus[:, 1] == 3].mean()
        )
        p = ca.DM(bus[:, [2]] * load) + scaled(bus[:, 4], voltage**2)
        q = ca.DM(bus[:, [3]] * load) - scaled(bus[:, 5], voltage**2)
        ends = [case.at(branch[:, 0]), case.at(branch[:, 1])]
        ratio = np.where(branch[:, 8] == 0, 1, branch[:, 8])
        sizes = [scaled(1 / ratio, ends[0].T @ voltage), ends[1].T @ voltage]
        across = (ends[0] - ends[1]).T @ angle - ca.DM(np.radians(branch[:, [9]]) + 0 * load)
        series = case.base / (branch[:, 2] + 1j * branch[:, 3])
        g, b, rated = series.real, series.imag, np.flatnonzero(branch[:, 5]).tolist()
        for side, end in enumerate(ends):
            own, both = sizes[side] ** 2, sizes[0] * sizes[1]
            cos, sin = both * ca.cos(across), both * ca.sin(across) * (1 - 2 * side)
            real = scaled(g, own - cos) - scaled(b, sin)
            charging = scaled(case.base * branch[:, 4] / 2, own)
            reactive = scaled(b, cos - own) - scaled(g, sin) - charging
            p, q = p + end @ real, q + end @ reactive
            squared = (real**2 + reactive**2) / ((end.T @ voltage) ** 2 if limits_current else 1)
            self.require(-np.inf, scaled(branch[rated, 5] ** -2, squared[rated, :]), 1)
        return Flow(voltage, p, q)

    def add_network(self, folder: Path, settings: dict[str, Any]) -> Matrix:
        """An area's whole network and every device, at the middle of its band. Returns (P, Q)."""
        case, profiles = Case(folder / settings["network"]), read_profiles(folder)
        ranges, interface = case.bus[:, [12, 11]], case.bus[:, 1] == 3
        ranges[interface] = np.mean(settings["interface_voltage_pu"])
        flow = self.add_flow(case, profiles.get("load", profiles[""]), ranges, True)
        devices = [
            row for row in read_rows(folder / "devices.csv") if int(row["bus"]) in case.index
        ]
        outputs = [self.add_device(device, profiles) for device in devices]
        at = case.at([device["bus"] for device in devices])
        exchange, feeds = self.variable(2, -np.inf, np.inf), case.at(case.bus[interface, 0])
        for axis, drawn in enumerate([flow.p, flow.q]):
            given = at @ ca.vertcat(*(output[axis] for output in outputs))
            self.require(0, drawn - given - feeds @ exchange[axis, :], 0)
        return exchange

    def add_device(self, row: Row, profiles: dict[str, Matrix]) -> tuple[Matrix, Matrix]:
        def number(column: str, empty: float = 0) -> float:
            return float(row[column] or empty)

        profile, rating, energy = profiles[row["profile"]], number("p_mw"), number("e_mwh")
        if row["kind"] == "load":
            return ca.DM(-rating * profile), ca.DM(-number("q_mvar") * profile)
        if row["kind"] == "charger":
            most = rating * profiles[row["limit_profile"]]
            draw = self.variable(1, 0, most)
            self.add_store(draw - ca.DM(np.minimum(rating * profile, most)), 0, -energy, energy)
            return -draw, ca.DM.zeros(1, PERIODS)
        if row["kind"] == "battery":
            # It may charge and discharge at once, which can only favour the central answer.
            charge, release = self.variable(1, 0, rating), self.variable(1, 0, rating)
            gain = charge * number("efficiency", 1) - release / number("efficiency", 1)
            self.add_store(gain, number("soc") * energy, 0, energy)
            p = release - charge
        else:
            p = self.variable(1, 0, rating * profile)
        q = self.variable(1, -number("q_mvar"), number("q_mvar"))
        if row["s_mva"]:
            self.require(-np.inf, (p**2 + q**2) / number("s_mva") ** 2, 1)
        return p, q

    def add_store(self, gain: Matrix, first: float, low: float, high: float) -> None:
        held = self.variable(1, low, high, first)
        self.require(0, held - ca.horzcat(first, held[:, :-1]) - HOURS * gain, 0)
        self.stored += held[:, -1]

    def add_summary(self, summary: dict[str, Any]) -> Matrix:
        """An area's certified set. Returns (P, Q)."""
        x = self.variable(len(summary["periods"][0]["columns"]), -np.inf, np.inf)
        for t, period in enumerate(summary["periods"]):
            facets = np.array(period["facets"])
            self.require(-np.inf, ca.sparsify(ca.DM(facets[:, :-1])) @ x[:, t], facets[:, [-1]])
        for link in summary["links"]:
            self.require(-np.inf, sum(a * x[c, t] for t, c, a in link["terms"]), link["max"])
        names = summary["periods"][-1]["columns"]
        self.stored += sum(x[c, -1] for c, name in enumerate(names) if name.endswith("stored_mwh"))
        return x[:2, :]

    def add_fleet(self, fleet: Path, summaries: dict[str, Any], sees_networks: bool) -> None:
        """The summaries give each area's plan, and unless it sees the networks, its set."""
        case, exchanges = Case(fleet / "transmission.m"), []
        ranges, interfaces = case.bus[:, [12, 11]], read_rows(fleet / "interfaces.csv")
        plans, stocks = [], []
        for row in interfaces:
            self.stored = 0
            folder, summary = fleet / "areas" / row["area"], summaries[row["area"]]
            settings = tomllib.loads((folder / "area.toml").read_text())
            bus = case.index[int(row["bus"])]
            ranges[bus] = np.clip(ranges[bus], *settings["supply_voltage_pu"])
            exchanges.append(
                self.add_network(folder, settings) if sees_networks else self.add_summary(summary)
            )
            plans.append(np.array([period["plan"] for period in summary["periods"]]).T)
            stocks.append((bus, self.stored))
            price = settings["price_per_mwh"]
            prices = ca.DM([price, settings.get("price_per_mvarh", max(0.1 * price, 1))])
            above, below = self.variable(2, 0, np.inf), self.variable(2, 0, np.inf)
            self.require(plans[-1], exchanges[-1] - above + below, plans[-1])
            self.cost += HOURS * ca.dot(prices, ca.sum2(above + below))
            self.away += HOURS * ca.dot(ca.DM([1, 0.1]), ca.sum2(above + below))
        self.add_grid(fleet, ranges, exchanges)
        worths = stored_energy_prices(fleet, ranges, plans)
        self.cost -= sum(worths[bus] * stock for bus, stock in stocks)

    def add_grid(self, fleet: Path, ranges: Matrix, exchanges: list[Matrix]) -> None:
        """Its last rows are the buses' balances of P, and then of Q."""
        case, interfaces = Case(fleet / "transmission.m"), read_rows(fleet / "interfaces.csv")
        flow = self.add_flow(case, read_profiles(fleet)["load"], ranges, False)
        units, costs = case.table("gen"), case.table("gencost")
        p = self.variable(len(units), units[:, [9]], units[:, [8]])
        q = self.variable(len(units), units[:, [4]], units[:, [3]])
        hourly = scaled(costs[:, 4], p**2) + scaled(costs[:, 5], p) + ca.DM(costs[:, [6] * PERIODS])
        for row, (plan, up, down) in read_bids(fleet, units).items():
            above, below = self.variable(1, 0, np.inf), self.variable(1, 0, np.inf)
            self.require(plan, p[row, :] - above + below, plan)
            hourly[row, :] = ca.DM(up) * above + ca.DM(down) * below
        self.cost += HOURS * ca.sum1(ca.sum2(hourly))
        for axis, (drawn, given) in enumerate([(flow.p, p), (flow.q, q)]):
            taken = ca.vertcat(*(exchange[axis, :] for exchange in exchanges))
            at = case.at([row["bus"] for row in interfaces])
            self.require(0, drawn + at @ taken - case.at(units[:, 0]) @ given, 0)


def stored_energy_prices(fleet: Path, ranges: Matrix, plans: list[Matrix]) -> Matrix:
    """For each bus, halfway between a cheap period's price on plan and a dear one's."""
    program, count = Program(), len(ranges) * PERIODS
    program.add_grid(fleet, ranges, [ca.DM(plan) for plan in plans])
    prices = program.solve().multipliers[-2 * count : -count].reshape(PERIODS, -1) / HOURS
    prices.sort(axis=0)
    return (prices[PERIODS // 10] + prices[-1 - PERIODS // 10]) / 2


def scaled(factors: Matrix, matrix: Matrix) -> Matrix:
    """Multiplies each row by its factor."""
    return ca.diag(ca.DM(factors)) @ matrix
