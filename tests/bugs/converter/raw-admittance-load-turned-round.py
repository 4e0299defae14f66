"""N24: a RAW load's YQ is negative for an inductive load, so a YQ of -120 draws 120 Mvar.

The control states the same load as QL.
"""

from harness import CONTROL, TOP, main
from harness.foreign import Exchange, Refused, convert, raw, told

LOAD = "2,'1',1,1,1,300,120,0,0,0,0,1,1,0" if CONTROL else "2,'1',1,1,1,0,0,0,0,300,-120,1,1,0"


def check():
    source = TOP / "grid.raw"
    source.write_text(
        raw(
            [(1, 400, 3), (2, 400, 1)],
            [LOAD],
            [(1, 300, 900)],
            [(1, 2, 1, 0.003, 0.03, 900, 900, 900, 1)],
        )
    )
    try:
        case = convert(source, lambda _: 20)
    except Refused as refusal:
        return not CONTROL, f"the converter refused it: {refusal}"
    schedule = Exchange({"transmission.m": case, "interfaces.csv": "area,bus\nt,1\n"}).schedule()
    q = told(schedule, case, 900)[2]
    return (
        q > 90,
        f"the plant is told {q:.1f} Mvar for a load that draws 120, with the alarms {schedule['alarms']}",
    )


main(check)
