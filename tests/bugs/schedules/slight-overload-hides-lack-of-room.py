"""docs/scheduler.md: where a schedule gives room up, it "raises the alarm 'lacks room', which names the branch, the period
and the loading that it may reach".

An area that can't move imports 100.6 MW over a line of 100 MVA, and may miss that by 35. The only alarm is for an overload
of under 1 MVA. With --control it imports 99 MW, and the alarm says that the line may carry 135.
"""

from harness.played import Played, bus, grid, line, loadings, plant, steady
from harness.script import CONTROL, main
from harness.secure_exchange import case_text

PLAN_MW, MISS_MW = 99 if CONTROL else 100.6, 35
CASE = grid([bus(1, kind=3), bus(2)], [plant(1, 300)], [line(1, 2, 0.02, 100)], [20])


def check():
    x = Played()
    x.add("a", (PLAN_MW, 0), errors=(0, 0.2))
    x.begin({"transmission.m": case_text(CASE), "interfaces.csv": "area,bus\na,2\n"})
    x.submit("a", steady(PLAN_MW, miss_mw=MISS_MW))
    files = x.schedule()
    worst = loadings(CASE, files, {2: MISS_MW})[0]
    is_said = any("lacks room" in it and "branch 1" in it for it in files["alarms"])
    return (
        is_said,
        f"with the stated miss the line carries {worst:.0f} of its 100 MVA; alarms: {files['alarms']}",
    )


main(check)
