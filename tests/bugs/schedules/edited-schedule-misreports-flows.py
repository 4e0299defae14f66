"""README: a violation that a schedule publishes is a true one. Here the true one is missing.

Eight areas relieve a line of 100 MVA. They withdraw one after another, each during a solve, so the fifth solve is edited.
With all on their fallbacks the line carries about 115 MVA. flows.csv has it under its rating, and nothing names the line.
With --control they all withdraw during the first solve, so the second has the overload.
"""

from harness import CONTROL, Stuck, main
from harness.extremes import FULL_LINE, Extremes
from harness.overtaking import overtake


def check():
    x = Extremes(case=FULL_LINE, deadline_s=120, threads=1)
    # A far scheduler leaves time for a withdrawal between any two of its tries.
    x.stop("scheduler")
    x.point("scheduler", x.delayed("scheduler", 0.3))
    x.start("scheduler")
    hands = [x.hands[it] for it in x.others]
    waves = [hands] if CONTROL else [[it] for it in hands[:4]] + [hands[4:]]
    cycle, _ = overtake(x, "scheduler", waves, lambda: [x.submit(it) for it in x.others])
    if not x.outputs("scheduler", cycle):
        raise Stuck("the scheduler wrote no files")
    drawn = 30 * 0.8 + sum(x.admin.setpoints(it, cycle).periods[0].p_mw for it in x.hands)
    shown = float(x.table("flows.csv")[0]["loading_mva"])
    named = [it for it in x.table("violations.csv") if it["kind"] == "overload"]
    return bool(named) and shown >= drawn, (
        f"{drawn:.0f} MW are drawn over the line of 100 MVA. flows.csv has {shown:.1f} MVA, and violations.csv {len(named)} overloads"
    )


main(check)
