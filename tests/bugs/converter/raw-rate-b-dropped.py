"""A branch with no `rateA` takes the lesser of `rateB` and `rateC`, and a converted case is the source's grid.

A RAW file's one line has a RATEA of 0, a RATEB of 100 and a RATEC of 0. With `--control` the 100 is its RATEC.
"""

from harness import CONTROL, TOP, main
from harness.foreign import Exchange, Refused, convert, raw


def check():
    source = TOP / "grid.raw"
    line = (1, 2, 1, 0.001, 0.01, 0, *((0, 100) if CONTROL else (100, 0)), 1)
    plants = [(1, 100, 900), (2, 50, 300)]
    source.write_text(raw([(1, 400, 3), (2, 400, 2)], [(2, 150, 10)], plants, [line]))
    try:
        case = convert(source, lambda it: 20 if it["bus"] == "1" else 90)
    except Refused as refusal:
        return not CONTROL, f"the converter refused it: {refusal}"
    schedule = Exchange({"transmission.m": case, "interfaces.csv": "area,bus\nt,1\n"}).schedule()
    flow = schedule["flows"][0]["p_mw"][0]
    return (
        flow < 100.5,
        f"the line carries {flow:.0f} MW against 100 MVA; alarms: {schedule['alarms']}",
    )


main(check)
