"""docs/scheduler.md: an edited schedule's flows, voltages and their violations are those of the edited setpoints.
`angle` is one of the kinds of violations.csv, and "any violation raises an alarm".

Nine areas keep a line within its angle limit of 10 degrees. They withdraw in five waves, so the fifth solve is edited.
buses.csv then shows about 13 degrees, but no violation or alarm names the line.
With --control they all withdraw during the first solve, so the second says that the grid can't carry them.
"""

from harness import CONTROL, Stuck, main, say
from harness.extremes import FULL_LINE, NAME, Extremes, box, period
from harness.overtaking import overtake

CASE = FULL_LINE.replace("0.002 0.02 0 100 0 0 0 0 1 -360 360", "0.002 0.2 0 200 0 0 0 0 1 -10 10")


def check():
    x = Extremes(case=CASE, deadline_s=120, threads=1, periods=4)
    x.stop(NAME)
    x.point(NAME, x.delayed(NAME, 0.3))
    x.start(NAME)
    hands = list(x.hands.values())
    submit = lambda: [x.submit(it, period(box(2, 14, -1, 1))) for it in x.hands]
    waves = [hands] if CONTROL else [[it] for it in hands[:4]] + [hands[4:]]
    cycle, ended = overtake(x, NAME, waves, submit)
    if not x.outputs(NAME, cycle):
        raise Stuck("the scheduler wrote no files")
    first = lambda name: [
        it for it in x.table(name) if it["time"] == x.table("buses.csv")[0]["time"]
    ]
    one, other = (float(it["angle_degrees"]) for it in first("buses.csv"))
    named = [it["kind"] for it in first("violations.csv") if it["element"] != "area"]
    say("alarms:", list(ended.schedule.alarms))
    return one - other < 10.01 or "angle" in named, (
        f"buses.csv has {one - other:.1f} degrees across a line whose limit is 10. The grid's violations are {named}"
    )


main(check)
