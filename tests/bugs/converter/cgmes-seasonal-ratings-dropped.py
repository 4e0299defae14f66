"""N24, G29: a converted line must keep a rating.

Of three lines in a CGMES model, one has a summer set of limits (290 A) and a winter set (350 A). The others have one set.
In the control all have one. The schedule is replayed on the source, by PowSyBl's power flow.
"""

from harness import CONTROL, main
from harness.foreign import Builder, Exchange, Refused, convert, replay, told


def check():
    grid = Builder(a=400, b=400, c=400, d=400)
    grid.generator("cheap", "a", 100, 900)
    grid.generator("dear", "d", 400, 600)
    grid.load("town", "d", 500, 50)
    for name in "ab", "bc", "cd":
        grid.line(name, *name)
        sets = (
            {"ALL": 3000}
            if name != "bc"
            else {"SUMMER": 290}
            if CONTROL
            else {"SUMMER": 290, "WINTER": 350}
        )
        for group, amperes in sets.items():
            for side in "ONE", "TWO":
                grid.net.create_operational_limits(
                    element_id=name, side=side, name="permanent", type="CURRENT", value=amperes,
                    acceptable_duration=-1, group_name=group,
                )  # fmt: skip
    source = grid.save("grid.zip", "CGMES")
    try:
        case = convert(source, lambda it: 20 if float(it["p_max_mw"]) == 900 else 90)
    except Refused as refusal:
        return not CONTROL, f"the converter refused it: {refusal}"
    schedule = Exchange({"transmission.m": case, "interfaces.csv": "area,bus\nt,1\n"}).schedule()
    net = replay(
        source, {"cheap": told(schedule, case, 900)[:2], "dear": told(schedule, case, 600)[:2]}
    )
    amperes = net.get_lines().i1["bc"]
    return amperes < 1.06 * 350, (
        f"the line carries {amperes:.0f} A, and is rated 350 at most. overload_mw is "
        f"{schedule['costs']['overload_mw']}, with the alarms {schedule['alarms']}"
    )


main(check)
