"""N24, I16: every CSV file may have semicolons or tabs, a decimal comma, and any letter case.

`costs.csv` is filled in, and saved as a continental spreadsheet saves it. The control keeps its commas and points.
"""

from harness import CONTROL, TOP, main
from harness.foreign import Refused, convert, raw
from harness.transmission import parse


def check():
    source, costs = TOP / "grid.raw", TOP / "costs.csv"
    source.write_text(
        raw(
            [(1, 400, 3), (2, 400, 1)],
            [(2, 100, 10)],
            [(1, 100, 900)],
            [(1, 2, 1, 0.001, 0.01, 200, 0, 0, 1)],
        )
    )
    convert(source, lambda _: 45.5)
    if not CONTROL:
        costs.write_text(costs.read_text().replace(",", ";").replace(".", ","))
    try:
        price = parse(convert(source, None))["gencost"][0, -2]
    except Refused as refusal:
        return False, f"{costs.read_text()!r} was refused: {refusal}"
    return price == 45.5, f"the price is {price}"


main(check)
