"""N24, G29: a converted grid must keep a transformer that is in service.

Two transformers feed a 110 kV bus. The smaller, of 100 MVA, has three windings, and its unused tertiary is switched out
(STAT 3). In the control the tertiary is in service. The schedule is replayed on the source, by PowSyBl's power flow.
"""

from harness import CONTROL, TOP, main
from harness.foreign import Exchange, Refused, convert, raw, replay, told

winding = lambda mva: f"1.0,0,0,{mva},{mva},{mva},0,0,1.1,0.9,1.1,0.9,33,0,0,0,0"
TRANSFORMERS = [
    f"1,2,0,'1',1,1,1,0,0,2,'LARGE',1,1,1\n0.0005,0.02,100\n{winding(800)}\n1.0,0",
    f"1,2,3,'2',1,1,1,0,0,2,'SMALL',{1 if CONTROL else 3},1,1\n0.001,0.04,100,0.001,0.06,100,0.001,0.08,100,1,0\n"
    + "\n".join(map(winding, (100, 100, 30))),
]


def check():
    source = TOP / "grid.raw"
    buses = [(1, 400, 3), (2, 110, 2), (3, 20, 1 if CONTROL else 4)]
    source.write_text(
        raw(buses, [(2, 450, 20)], [(1, 20, 900), (2, 430, 600)], transformers=TRANSFORMERS)
    )
    try:
        case = convert(source, lambda it: 20 if float(it["p_max_mw"]) == 900 else 90)
    except Refused as refusal:
        return not CONTROL, f"the converter refused it: {refusal}"
    schedule = Exchange({"transmission.m": case, "interfaces.csv": "area,bus\nt,1\n"}).schedule()
    net = replay(
        source, {"B1-G1": told(schedule, case, 900)[:2], "B2-G1": told(schedule, case, 600)[:2]}
    )
    share = net.get_3_windings_transformers().i1.iloc[0] * 3**0.5 * 0.4 / 100
    return share < 1.06, (
        f"the case has {len(schedule['flows'])} branches. The small transformer carries {share:.0%} of its current. "
        f"overload_mw is {schedule['costs']['overload_mw']}, with the alarms {schedule['alarms']}"
    )


main(check)
