"""N24, N21: a converted DC link must not make power.

A RAW file has a VSC link, with one converter that holds a power factor. The only plant must cover the load.
Rows of costs.csv that aren't that plant get a price of 0. In the control, both converters hold their voltage.
"""

from harness import CONTROL, TOP, main, say
from harness.foreign import Exchange, Refused, convert, raw, told

ENDS = "100,0.1,50,400,1200,1,100,-100,0,100"
LINK = f"'LINK',1,1.0,1,1\n2,1,1,320,1.02,{ENDS}\n3,2,{1 if CONTROL else 2},200,1.0,{ENDS}"


def check():
    source = TOP / "grid.raw"
    buses = [(1, 400, 3), (2, 400, 1), (3, 400, 1)]
    lines = [(a, a + 1, 1, 0.001, 0.01, 1500, 1500, 1500, 1) for a in (1, 2)]
    source.write_text(raw(buses, [(3, 500, 20)], [(1, 503, 900)], lines, vsc=[LINK]))
    try:
        case = convert(source, lambda it: 40 if float(it["p_max_mw"]) == 900 else 0)
    except Refused as refusal:
        return not CONTROL, f"the converter refused it: {refusal}"
    say((TOP / "costs.csv").read_text())
    schedule = Exchange({"transmission.m": case, "interfaces.csv": "area,bus\nt,1\n"}).schedule()
    plant = told(schedule, case, 900)[0]
    return plant >= 500, (
        f"the only plant gives {plant:.1f} MW for a load of 500. All generators: "
        f"{[round(it['p_mw'][0], 1) for it in schedule['generators']]}, with unserved_mw "
        f"{schedule['costs']['unserved_mw']} and the alarms {schedule['alarms']}"
    )


main(check)
