"""N24: a price that is typed into costs.csv must be read as typed, or refused.

A peaker costs 1,250 a MWh and a base plant 45. The control types 1250.
"""

from harness import CONTROL, TOP, main, say
from harness.foreign import Exchange, Refused, convert, raw, told


def check():
    source = TOP / "grid.raw"
    buses = [(1, 400, 3), (2, 400, 2)]
    source.write_text(
        raw(
            buses,
            [(2, 150, 10)],
            [(1, 150, 900), (2, 0, 200)],
            [(1, 2, 1, 0.001, 0.01, 900, 900, 900, 1)],
        )
    )
    try:
        case = convert(
            source,
            lambda it: 45 if float(it["p_max_mw"]) == 900 else "1250" if CONTROL else "1,250",
        )
    except Refused as refusal:
        return not CONTROL, f"the converter refused it: {refusal}"
    say((TOP / "costs.csv").read_text(), case[case.index("mpc.gencost") :])
    schedule = Exchange({"transmission.m": case, "interfaces.csv": "area,bus\nt,1\n"}).schedule()
    base, peaker = (told(schedule, case, size)[0] for size in (900, 200))
    return peaker < 1, f"the peaker is told {peaker:.1f} MW, and the base plant {base:.1f}"


main(check)
