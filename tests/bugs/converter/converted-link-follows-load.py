"""N24, N13: the profile `load` scales loads, and must not scale a DC link.

A RAW file has a town of 800 MW, and a classic DC link that exports 300 MW to another grid. At night the profile is 0.5.
The plant must then give 400 + 300 MW, since no output tells the link to change. The control's profile is 1.
"""

from harness import CONTROL, TOP, main
from harness.foreign import Exchange, Refused, convert, raw, told

SHARE = 1 if CONTROL else 0.5
END = "10,400,0.55,1,1.5,0.5,0.00625,0,0,0,'1',0"
LINK = f"'LINK',1,1,300,500,0,0,0.1,I,0,20,1\n2,2,25,10,0,{END}\n9,2,25,15,0,{END}"


def check():
    source = TOP / "grid.raw"
    buses = [(1, 400, 3), (2, 400, 1), (3, 400, 1), (9, 400, 3)]
    lines = [(a, a + 1, 1, 0.0001, 0.002, 3000, 3000, 3000, 1) for a in (1, 2)]
    plants = [
        f"{bus},'1',{mw},0,900,-900,1.02,0,500,0,0.2,0,0,1,1,100,{most},0,1,1"
        for bus, mw, most in ((1, 1100, 1500), (9, 0, 50))
    ]
    source.write_text(raw(buses, [(3, 800, 20), (9, 300, -300)], plants, lines, dc=[LINK]))
    try:
        case = convert(source, lambda it: 40 if float(it["p_max_mw"]) == 1500 else 90)
    except Refused as refusal:
        return True, f"the converter refused it: {refusal}"
    exchange = Exchange({"transmission.m": case, "interfaces.csv": "area,bus\nt,1\n"})
    exchange.send_profiles(load=SHARE)
    schedule = exchange.schedule()
    plant, needed = told(schedule, case, 1500)[0], 800 * SHARE + 300
    if "mpc.dcline" in case:  # The schedule then sets the link itself.
        needed = 800 * SHARE + schedule["dc_lines"][0]["p_from_mw"][0]
    return abs(plant - needed) < 10, (
        f"the town and the link take {needed:.0f} MW, and the only plant is told {plant:.1f}, with the alarms {schedule['alarms']}"
    )


main(check)
