"""docs/api.md holds what an area may send to its enrolment's limits, and promise 3 puts an area with no summary on fallback.

A real area that is enrolled for 3 MW gets a forecast in kW. It has no summary, as it should. But it declares a miss of
50 MVA from that forecast, and the scheduler moves a plant by 54 MW to keep room for it.
With --control the forecast is three times too large, so the area is on fallback all the same.
"""

from harness import CONTROL, Stuck, main
from harness.beside import Beside


def check():
    x = Beside()
    days = []
    for share in 1, 3 if CONTROL else 1000:
        _, cycle, ended = x.gate_after(share)
        if not ended or not (day := x.outputs("scheduler-1", cycle)):
            raise Stuck(f"cycle {cycle} has no schedule")
        days.append((day["costs"]["cost"], [round(it["p_mw"][0]) for it in day["generators"]]))
    (usual, before), (cost, after) = days
    return cost < 1.05 * usual, (
        f"the area is enrolled for {x.view('t').status.terms.limits.p_mw.high:.0f} MW, and was frozen with a miss of {x.drift(cycle):.2f} MVA."
        f" The day costs {cost:.0f}, not {usual:.0f}, and the plants give {after} MW, not {before}. Alarms: {list(ended.schedule.alarms)}"
    )


main(check)
