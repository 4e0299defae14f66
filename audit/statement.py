#!/usr/bin/env python3
"""Works out a drill's statement.csv from its record, by docs/statements.md, and compares them.

A drill skips no cycle and changes no price, and its meters are read at the periods' ends.
"""

import csv
import sys
import tomllib
from collections.abc import Iterator
from datetime import datetime, timedelta
from decimal import ROUND_HALF_UP, Decimal
from pathlib import Path

from record import Json, Record

PERIOD = timedelta(minutes=15)
Row = dict[str, str]
Figure = Decimal | None


def rounded(value: float | Decimal, places: int = 6) -> Decimal:
    return Decimal(value).quantize(Decimal(10) ** -places, ROUND_HALF_UP)


def cell(value: Figure) -> str:
    return "" if value is None else f"{value.normalize():zf}"


def metered(record: Record, area: str, start: datetime) -> list[float] | None:
    """Each reading stands for the time since the one before, and the last for the rest too."""
    lines = (record.run / "history" / f"area-{area}.readings").read_text().splitlines()
    readings = {datetime.fromisoformat(at): pq for at, *pq in map(str.split, lines)}
    times = sorted(at for at in readings if start < at <= start + PERIOD)
    if not times:
        return None
    edges = [start, *times[:-1], start + PERIOD]
    shares = {at: (edges[n + 1] - edges[n]) / PERIOD for n, at in enumerate(times)}
    return [sum(shares[at] * float(readings[at][axis]) for at in times) for axis in (0, 1)]


def payment(plan: Figure, setpoint: Figure, meter: Figure, price: Decimal) -> Figure:
    if plan is None or setpoint is None or meter is None:
        return None
    reached = sorted([plan, setpoint, meter])[1]
    return rounded(abs(reached - plan) * price / 4, 2)


def first_start(record: Record) -> datetime:
    schedule, area, part = next(it for it in record.parts() if it[2]["version"])
    start = record.summary(area, part["version"])["periods"][0]["start"]
    return datetime.fromisoformat(start) - PERIOD * int(schedule["cycle"] - 1)


def account(record: Record, cycle: int, start: datetime, area: str, part: Json) -> Row:
    terms = tomllib.loads((record.fleet / "areas" / area / "area.toml").read_text())
    per_mwh = terms.get("price_per_mwh", 50)
    prices = per_mwh, terms.get("price_per_mvarh", max(per_mwh / 10, 1))
    result, plans = "fallback", None
    if part["version"]:
        result = part["result"] or "unreported"
        plans = record.summary(area, part["version"])["periods"][0]["plan"]
    pairs = plans, part["setpoints"][0], metered(record, area, start)

    row = {"operator": terms["operator"], "area": area, "time": f"{start:%FT%TZ}"}
    for axis, (unit, owed) in enumerate([("mw", "payment"), ("mvar", "payment_q")]):
        plan, setpoint, meter = (rounded(pair[axis]) if pair else None for pair in pairs)
        price = rounded(prices[axis])
        row |= {
            f"plan_{unit}": cell(plan),
            f"setpoint_{unit}": cell(setpoint),
            f"metered_{unit}": cell(meter),
            f"price_per_{unit}h": cell(price),
            owed: cell(payment(plan, setpoint, meter, price)) if result == "passed" else "0",
        }
    return row | {"cycle": str(cycle), "result": result}


def expected(record: Record) -> list[Row]:
    first = first_start(record)
    return [
        account(record, schedule["cycle"], first + PERIOD * (schedule["cycle"] - 1), area, part)
        for schedule, area, part in record.parts()
    ]


def written(record: Record) -> list[Row]:
    return list(csv.DictReader((record.run / "statement.csv").read_text().splitlines()))


def differences(ours: list[Row], theirs: list[Row]) -> Iterator[str]:
    """Cells are compared as text, with no tolerance."""
    if len(ours) != len(theirs):
        yield f"the statement has {len(theirs)} rows, and the record {len(ours)}"
    for own, other in zip(ours, theirs, strict=False):
        for column in own | other:
            if own.get(column) != other.get(column):
                place = f"{own['area']} in cycle {own['cycle']}"
                yield f"{place}: {column} is {other.get(column)!r}, not {own.get(column)!r}"


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit("usage: statement.py FLEET RUN")
    saved = Record.read(*map(Path, sys.argv[1:]))
    findings = list(differences(expected(saved), written(saved)))
    print("\n".join(findings) or "The statement is as the record has it.")
    sys.exit(bool(findings))
