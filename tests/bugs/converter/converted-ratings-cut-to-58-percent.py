"""N24, G29: a converted line must keep its rating, and a published violation must be true.

A RAW file has a line with RATEA 200 MVA, to a load of 150 MW. The control's load is 100 MW.
"""

from harness import CONTROL, TOP, main, say
from harness.foreign import Exchange, convert, raw
from harness.transmission import parse


def check():
    source = TOP / "grid.raw"
    buses, load = [(1, 400, 3), (2, 400, 1)], 100 if CONTROL else 150
    source.write_text(
        raw(buses, [(2, load, 10)], [(1, load, 900)], [(1, 2, 1, 0.001, 0.01, 200, 240, 300, 1)])
    )
    case = convert(source, lambda _: 20)
    rates = parse(case)["branch"][0, 5:8]
    schedule = Exchange({"transmission.m": case, "interfaces.csv": "area,bus\nt,1\n"}).schedule()
    flow, excess = schedule["flows"][0]["loading_mva"][0], schedule["costs"]["overload_mw"]
    say("alarms:", schedule["alarms"], "costs:", schedule["costs"])
    return (
        excess == 0,
        f"ratings of 200, 240 and 300 MVA became {rates}. At {flow:.1f} MVA, overload_mw is {excess:.1f}",
    )


main(check)
