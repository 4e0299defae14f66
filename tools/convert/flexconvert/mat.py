"""A MATPOWER case that was saved as a .mat file."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import scipy.io

from . import Refusal, costs, notice, some
from .case import Table, cost_row, text

# The scheduler refuses these. It judges any other table itself, so those are passed on.
UNKEPT = ("if", "reserves", "softlims", "user_constraints", "A", "N")
# What a solve leaves behind.
RESULTS = {
    "order",
    "om",
    "x",
    "mu",
    "var",
    "lin",
    "nle",
    "nli",
    "qdc",
    "nlc",
    "nln",
    "g",
    "dg",
    "raw",
}
NOTES = {"version", "baseMVA", "f", "et", "success", "iterations"}
# A generator's columns, from 0.
STATUS, PMAX, PMIN = 7, 8, 9


def convert(path: Path, prices: Path, voltages: tuple[float, float]) -> str:
    case = _only_case(path)
    if unkept := [f"mpc.{it}" for it in UNKEPT if np.size(case.get(it, []))]:
        raise Refusal(f"{path}: the scheduler can't keep the limits or costs in {some(unkept)}")
    tables = dict(_tables({name: case[name] for name in case if name not in RESULTS | NOTES}))
    for name, width in ("bus", 13), ("gen", 10):
        if name not in tables or len(tables[name][0][0]) < width:
            raise Refusal(f"{path}: mpc.{name} must be a table with at least {width} columns")
    if "gencost" not in tables:
        tables["gencost"] = _priced([cells for cells, _ in tables["gen"]], prices)
    for name, column, limit in ("Vmin", 12, voltages[0]), ("Vmax", 11, voltages[1]):
        lacking = [cells for cells, _ in tables["bus"] if cells[column] == 0]
        for cells in lacking:
            cells[column] = limit
        notice(f"These buses had no {name}, and get {limit} pu", [f"{it[0]:.0f}" for it in lacking])
    names = [it if isinstance(it, str) else "" for it in np.ravel(case.get("bus_name", []))]
    return text(case["baseMVA"], tables, names)


def _only_case(path: Path) -> dict[str, Any]:
    try:
        variables = scipy.io.loadmat(path, simplify_cells=True)
    except Exception as error:  # SciPy has no one type for a damaged file.
        raise Refusal(f"{path} isn't a .mat file of version 7 or earlier: {error}") from None
    cases = [
        it for it in variables.values() if isinstance(it, dict) and {"bus", "baseMVA"} <= set(it)
    ]
    if any(it is variables.get("mpc") for it in cases):
        return dict(variables["mpc"])
    if len(cases) != 1:
        raise Refusal(f"{path} must hold one case, or one called mpc, and has {len(cases)}")
    return cases[0]


def _tables(fields: dict[str, Any]) -> Iterator[tuple[str, Table]]:
    for name, value in fields.items():
        if isinstance(value, dict):
            yield from _tables({f"{name}.{key}": it for key, it in value.items()})
        elif not all(isinstance(it, str) or not np.size(it) for it in np.ravel(value)):
            if np.asarray(value).dtype.kind not in "biuf":
                raise Refusal(f"mpc.{name} may hold equipment or limits, and isn't a plain table")
            yield name, [([float(it) for it in row], "") for row in np.atleast_2d(value)]


def _priced(generators: list[list[float]], prices: Path) -> Table:
    plants = [
        costs.Plant(str(row), "", int(it[0]), (it[PMIN], it[PMAX]), it[STATUS] > 0)
        for row, it in enumerate(generators, 1)
    ]
    offers = costs.offers(prices, plants, ids_are_rows=True)
    for cells, offer in zip(generators, offers, strict=True):
        cells[PMIN], cells[PMAX] = offer.p_range
    return [(cost_row(it.price), "") for it in offers]
