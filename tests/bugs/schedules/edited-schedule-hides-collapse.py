"""docs/scheduler.md: an edited schedule's flows, voltages and violations are those of the grid once the generators
have taken up the imbalance.

Nine areas relieve a long line of 100 MVA. They withdraw in five waves, so the fifth solve is edited. On their fallbacks 114 MW
are drawn, for which the line has no power flow. flows.csv then has the unedited 93 MVA, and no overload or low voltage is named.
With --control the line is shorter, so there is a power flow.
"""

from harness import CONTROL, Stuck, main
from harness.extremes import FULL_LINE, NAME, Extremes, box, period
from harness.overtaking import overtake

CASE = FULL_LINE.replace("0.002 0.02", f"0.002 {0.4 if CONTROL else 0.5}").replace("0.95]", "0.9]")


def check():
    x = Extremes(case=CASE, deadline_s=120, threads=1, periods=4)
    # A far scheduler leaves time for a withdrawal between any two of its tries.
    x.stop(NAME)
    x.point(NAME, x.delayed(NAME, 0.3))
    x.start(NAME)
    hands = list(x.hands.values())
    submit = lambda: [x.submit(it, period(box(2, 14, -1, 1))) for it in x.hands]
    cycle, ended = overtake(x, NAME, [[it] for it in hands[:4]] + [hands[4:]], submit)
    if not x.outputs(NAME, cycle):
        raise Stuck("the scheduler wrote no files")
    drawn = 30 * 0.8 + sum(x.admin.setpoints(it, cycle).periods[0].p_mw for it in x.hands)
    shown = float(x.table("flows.csv")[0]["loading_mva"])
    kinds = {it["kind"] for it in x.table("violations.csv") if it["element"] != "area"}
    is_said = any("power flow" in it for it in ended.schedule.alarms)
    return bool(kinds) or is_said, (
        f"{drawn:.0f} MW are drawn over the line of 100 MVA. flows.csv has {shown:.1f} MVA,"
        f" and the grid's violations are {sorted(kinds)}"
    )


main(check)
