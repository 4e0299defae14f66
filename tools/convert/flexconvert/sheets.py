"""The CSV files that stay beside a case, as people and spreadsheets save them."""

import codecs
import csv
import io
import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from . import Refusal

NUMBER = re.compile(r"[+-]?(\d+[.,]?\d*|[.,]\d+)([eE][+-]?\d+)?")
THOUSANDS = re.compile(r"[+-]?[1-9]\d{0,2}([.,])\d{3}")
LARGEST = 1e9


@dataclass
class Row:
    place: str
    cells: dict[str, str]
    # The marks that the file is known to use for decimals.
    marks: set[str]

    def text(self, column: str) -> str:
        return self.cells[column].removeprefix("'")

    def number(self, column: str) -> float:
        cell = self.cells[column].replace("\N{MINUS SIGN}", "-")
        if (grouped := THOUSANDS.fullmatch(cell)) and self.marks != {grouped[1]}:
            raise Refusal(f"{self.place}: {column} is {cell}, which may have a thousands separator")
        if not NUMBER.fullmatch(cell) or abs(value := float(cell.replace(",", "."))) > LARGEST:
            raise Refusal(f"{self.place}: {column} needs a number, and has {cell!r}")
        return value


def read(path: Path, columns: Sequence[str], numbers: Sequence[str]) -> list[Row]:
    data = path.read_bytes()
    is_wide = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    try:
        text = data.decode("utf-16" if is_wide else "utf-8-sig")
    except UnicodeDecodeError:
        raise Refusal(f"{path}: save it as UTF-8") from None
    for delimiter in ",;\t|":
        reader = csv.reader(
            io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=True
        )
        lines = [(reader.line_num, [it.strip() for it in cells]) for cells in reader]
        for at, (_, cells) in enumerate(lines):
            header = [re.sub(r"[\s-]", "_", it.lower()) for it in cells]
            if all(header.count(it) == 1 for it in columns):
                rows = [_row(path, header, *it) for it in lines[at + 1 :] if any(it[1])]
                _find_marks(rows, numbers, delimiter)
                return rows
    raise Refusal(f"{path}: its header needs each of the columns {','.join(columns)} once")


def _row(path: Path, header: list[str], line: int, cells: list[str]) -> Row:
    place = f"{path}, line {line}"
    if len(cells) != len(header):
        raise Refusal(f"{place}: it has {len(cells)} cells, and the header has {len(header)}")
    return Row(place, dict(zip(header, cells, strict=True)), set())


def _find_marks(rows: list[Row], numbers: Sequence[str], delimiter: str) -> None:
    cells = [row.cells[it] for row in rows for it in numbers]
    marks = {mark for it in cells for mark in ".," if mark in it and not THOUSANDS.fullmatch(it)}
    for row in rows:
        row.marks = marks or ({"."} if delimiter == "," else set())


def lines(rows: Iterable[Sequence[str | float]]) -> str:
    def cell(value: str | float) -> str:
        if not isinstance(value, str):
            return f"{value:.10g}"
        # A spreadsheet would run it as a formula.
        return f"'{value}" if value.startswith(("=", "+", "-", "@", "'")) else value

    out = io.StringIO()
    csv.writer(out, lineterminator="\n").writerows([cell(it) for it in row] for row in rows)
    return out.getvalue()


def save(path: Path, text: str) -> None:
    """Renames it in, since a scheduler may be watching the folder."""
    draft = path.with_name(f".{path.name}.new")
    draft.write_text(text, "utf-8")
    draft.replace(path)
