"""Commas between cells and decimal commas in quotes, as a German spreadsheet saves. The control has semicolons."""

from lib import CONTROL, FEEDER, area_of, main, summary

ROWS = [
    ["id", "bus", "kind", "p_mw", "q_mvar"],
    ["pv", "2", "solar", '"0,5"', '"0,1"'],
    ["shop", "2", "load", '"1,125"', '"0,25"'],
]


def check(folder, _):
    (folder / "feeder.m").write_text(FEEDER)
    area = area_of(folder / "feeder.m", folder / "area")
    (area / "devices.csv").write_text(
        "".join((";" if CONTROL else ",").join(row) + "\n" for row in ROWS)
    )
    found, said = summary(area)
    if found is None:
        return [f"three other cells show the decimal comma, yet: {said}"], ""
    p_mw = found["periods"][0]["plan"][0]
    return [f"it is planned at {p_mw:.3f} MW, not 0.646"] if abs(
        p_mw - 0.646
    ) > 0.002 else [], "1,125 is read as 1.125"


main(check)
