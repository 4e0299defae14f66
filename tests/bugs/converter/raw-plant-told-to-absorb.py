"""N24, B1: a schedule for a converted grid must be one that its plants can follow.

The RAW file leaves each plant's PB at PSS/E's default of -9999, which stands for "not stated". So does the IEEE grid
of the converter's own test. In the control PB is 0.
"""

from harness import CONTROL, TOP, main
from harness.foreign import Exchange, Refused, convert, raw, told


def check():
    source, least = TOP / "grid.raw", 0 if CONTROL else -9999
    plants = [
        f"{bus},'1',75,0,300,-300,1.02,0,{most},0,0.2,0,0,1,1,100,{most},{least},1,1"
        for bus, most in ((1, 900), (2, 200))
    ]
    source.write_text(
        raw(
            [(1, 400, 3), (2, 400, 2)],
            [(2, 150, 10)],
            plants,
            [(1, 2, 1, 0.001, 0.01, 2000, 0, 0, 1)],
        )
    )
    try:
        case = convert(source, lambda it: 20 if float(it["p_max_mw"]) == 900 else 90)
    except Refused as refusal:
        return not CONTROL, f"the converter refused it: {refusal}"
    schedule = Exchange({"transmission.m": case, "interfaces.csv": "area,bus\nt,1\n"}).schedule()
    cheap, dear = (told(schedule, case, size)[0] for size in (900, 200))
    return dear > -0.01, (
        f"for a load of 150 MW, one plant is told {cheap:.0f} MW and the 200 MW one {dear:.0f}. "
        f"The cost is {schedule['costs']['cost']:.0f}, with the alarms {schedule['alarms']}"
    )


main(check)
