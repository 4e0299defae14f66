"""`costs.csv`: each plant's price, and any limit on its output that the source doesn't state."""

import math
from dataclasses import dataclass
from pathlib import Path

from . import Refusal, sheets
from .case import Range

COLUMNS = ("generator", "name", "bus", "p_min_mw", "p_max_mw", "price_per_mwh")
# PSS/E's default, which other formats have copied.
UNSTATED_MW = 9999


@dataclass
class Plant:
    id: str
    name: str
    bus: int
    p_range: Range
    is_live: bool

    def row(self) -> list[str | float]:
        limits = [max(-UNSTATED_MW, min(it, UNSTATED_MW)) for it in self.p_range]
        return [self.id.strip(), self.name, self.bus, *limits, ""]


@dataclass
class Offer:
    p_range: Range
    price: float


def offers(path: Path, plants: list[Plant], *, ids_are_rows: bool = False) -> list[Offer]:
    if not path.exists():
        sheets.save(path, sheets.lines([COLUMNS, *(it.row() for it in plants)]))
        raise Refusal(
            f"Wrote {path}. Fill in each generator's price, replace any limit of "
            f"{UNSTATED_MW} or -{UNSTATED_MW}, and run this again."
        )
    rows: dict[str, sheets.Row] = {}
    for row in sheets.read(path, COLUMNS, COLUMNS[3:]):
        if rows.setdefault(row.text("generator"), row) is not row:
            raise Refusal(f"{row.place}: {row.text('generator')} is listed twice")
    if lacking := [it.row() for it in plants if it.is_live and it.id.strip() not in rows]:
        raise Refusal(
            f"{sheets.lines(lacking)}{path} lacks these generators. Add them, with prices."
        )

    def offer(plant: Plant) -> Offer:
        if not plant.is_live:
            return Offer(plant.p_range, 0)
        row = rows[plant.id.strip()]
        if ids_are_rows and row.number("bus") != plant.bus:
            raise Refusal(f"{row.place}: generator {plant.id} is now at bus {plant.bus}")
        least, most = (_limit(row, *it) for it in zip(COLUMNS[3:5], plant.p_range, strict=True))
        if least > most:
            raise Refusal(f"{row.place}: p_min_mw is above p_max_mw")
        return Offer((least, most), row.number("price_per_mwh"))

    return [offer(it) for it in plants]


def _limit(row: sheets.Row, column: str, source: float) -> float:
    if abs(source) < UNSTATED_MW:
        # A spreadsheet saves only the digits that it shows.
        if row.cells[column] and not math.isclose(row.number(column), source, abs_tol=0.01):
            raise Refusal(
                f"{row.place}: the grid's {column} is {source:g}. Empty the cell to follow the grid"
            )
        return source
    if abs(stated := row.number(column)) == UNSTATED_MW:
        raise Refusal(f"{row.place}: the grid states no {column}, so give the plant's true limit")
    return stated
