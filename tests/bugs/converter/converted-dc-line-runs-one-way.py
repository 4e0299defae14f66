"""N24, N21, G29: a converted VSC link must run either way, and a published violation must be true.

A 480 MW link joins an island to the mainland. The island has 100 MW of load and a wind farm, which is forecast at 20 MW.
The RAW file was saved while the island exported. In the control it was saved while the island imported.
"""

from harness import CONTROL, TOP, Stuck, main, say
from harness.foreign import Exchange, convert, raw

ENDS = "100,0.1,50,400,1200,1,100,-100,0,100"
IMPORT_MW = 50 if CONTROL else -50
SENDS, TAKES = (2, 3) if CONTROL else (3, 2)
LINK = f"'LINK',1,1.0,1,1\n{SENDS},1,1,320,1.02,{ENDS}\n{TAKES},2,1,50,1.02,{ENDS}"


def check():
    source = TOP / "grid.raw"
    buses, lines = (
        [(1, 400, 3), (2, 400, 1), (3, 400, 3)],
        [(1, 2, 1, 0.001, 0.01, 1500, 1500, 1500, 1)],
    )
    plants = [(1, 300 + IMPORT_MW, 900), (3, 100 - IMPORT_MW, 200)]
    source.write_text(raw(buses, [(2, 300, 20), (3, 100, 10)], plants, lines, vsc=[LINK]))
    case = convert(source, lambda it: 40 if float(it["p_max_mw"]) == 900 else 0)
    say(case[case.index("mpc.dcline") :])
    exchange = Exchange({"transmission.m": case, "interfaces.csv": "area,bus\nt,1\n"})
    exchange.send_profiles(load=1, wind=0.1)
    if (answer := exchange.send_file("units.csv", "generator,limit_profile\nbus:3,wind\n"))[
        0
    ] != 200:
        raise Stuck(f"the list got {answer}")
    unserved = exchange.schedule()["costs"]["unserved_mw"]
    return unserved == 0, f"unserved_mw is {unserved:.1f}"


main(check)
