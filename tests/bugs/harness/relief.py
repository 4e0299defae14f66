"""Whether any dispatch of a period survives the stated errors, by the referee's optimal power flow."""

import sys
from dataclasses import replace
from pathlib import Path

import casadi as ca
import numpy as np

sys.path.insert(0, str(Path(__file__).parents[3] / "tools/referee"))
from flexreferee.area import read_area
from flexreferee.model import IPOPT, Program, add_snapshot
from flexreferee.room import Room

ROUNDS = 4


def least_excess(folder, period):
    """The least by which the worst limit is passed, with the stores on plan and plants free to turn down.

    It is in pu for a voltage, and a share for a rating. Both ends of the band make one exchange, and each limit
    leaves room for its worst error to first order.
    """
    area = read_area(folder)
    devices = area.devices
    is_plant = ~(devices.is_battery | devices.is_charger)
    # If any dispatch survives the error, so does one that asks no plant for more than its firm power.
    most = np.where(is_plant, (1 - area.solar_error) * devices.p_max, devices.plan)
    least = np.where(is_plant, devices.p_min, devices.plan)
    area = replace(area, solar_error=0.0, devices=replace(devices, p_min=least, p_max=most))
    program = Program()
    excess = program.variable(np.ones(1), -0.2, np.inf)
    ends = [add_snapshot(program, area, period, it) for it in area.band]
    program.constraints.add(ends[0].exchange - ends[-1].exchange, 0.0, 0.0)
    rooms, rows = [Room(program, area, period, it) for it in ends], program.constraints.vector()
    limits = np.concatenate([it.limits.first + np.arange(it.limits.rows.shape[0]) for it in ends])
    rest, free = np.setdiff1d(range(rows.numel()), limits), np.full(len(limits), np.inf)
    eased = ca.vertcat(rows[rest], rows[limits] - excess, rows[limits] + excess)
    problem = {"x": program.variables.vector(), "f": 100 * excess, "g": eased}
    solve = ca.nlpsol("relief", "ipopt", problem, {"print_time": False, "ipopt": IPOPT})
    found = program.start
    for _ in range(ROUNDS):
        bounds = {name: it.copy() for name, it in program.bounds().items()}
        lower, upper = bounds["lbg"], bounds["ubg"]
        for room in rooms:
            room.leave(lower, upper)
        bounds["lbg"] = np.r_[lower[rest], -free, lower[limits]]
        bounds["ubg"] = np.r_[upper[rest], upper[limits], free]
        found = solve(x0=found, **bounds)["x"]
        for room in rooms:
            room.fit(found)
    # The limits are on squares.
    return float(found[0]) / 2 if solve.stats()["success"] else np.inf
