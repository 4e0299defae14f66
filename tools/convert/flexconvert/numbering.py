"""`buses.csv`: a bus keeps its number from one conversion to the next, and none is reused."""

from pathlib import Path

from . import Refusal, sheets
from .case import Bus

COLUMNS = ("bus", "id", "name", "kv")
# PSS/E's numbers have six digits at most.
LAST_RAW_NUMBER = 999_999


def assign(path: Path, buses: list[Bus]) -> None:
    """Numbers the buses that have none of their own."""
    lacking = [it for it in buses if not it.number]
    if not lacking:
        return
    rows = sheets.read(path, COLUMNS, ["bus"]) if path.exists() else []
    numbers = {it.text("id"): int(it.number("bus")) for it in rows}
    if len(set(numbers.values())) != len(rows):
        raise Refusal(f"{path}: an id or a number is listed twice")
    reserved = LAST_RAW_NUMBER if len(lacking) < len(buses) else 0
    if any(it <= reserved for it in numbers.values()):
        raise Refusal(f"{path} is for another grid: this one's numbers there are above {reserved}")
    new = [it for it in lacking if it.id.strip() not in numbers]
    listed: list[list[str | float]] = [[row.text(it) for it in COLUMNS] for row in rows]
    for number, bus in enumerate(new, max(numbers.values(), default=reserved) + 1):
        numbers[bus.id.strip()] = number
        listed.append([number, bus.id.strip(), bus.name, bus.kv])
    for bus in lacking:
        bus.number = numbers[bus.id.strip()]
    if new:
        sheets.save(path, sheets.lines([COLUMNS, *listed]))
        print(f"{len(new)} buses got new numbers, in {path}. Keep it for the next conversion.")
