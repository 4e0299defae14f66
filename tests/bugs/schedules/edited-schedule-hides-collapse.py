"""docs/scheduler.md: an edited schedule's flows, voltages and violations are those of the grid once the generators
have taken up the imbalance.

Nine areas relieve a long line of 100 MVA. They withdraw in five waves, so the fifth solve is edited. On their fallbacks 114 MW
are drawn, for which the line has no power flow. flows.csv then has the unedited 93 MVA, and no overload or low voltage is named.
With --control the line is shorter, so there is a power flow.
"""

from harness import CONTROL, Stuck, calls, main, until
from harness.extremes import FULL_LINE, NAME, Extremes, box, period

CASE = FULL_LINE.replace("0.002 0.02", f"0.002 {0.4 if CONTROL else 0.5}").replace("0.95]", "0.9]")


def check():
    x = Extremes(case=CASE, deadline_s=120, threads=1, periods=4)
    # A far scheduler leaves time for a withdrawal between any two of its tries.
    x.stop(NAME)
    x.point(NAME, x.delayed(NAME, 0.3))
    x.start(NAME)
    for name in x.hands:
        x.submit(name, period(box(2, 14, -1, 1)))
    cycle, refusals = x.cycle().number, lambda: x.log(NAME).count("frozen again")
    hands = list(x.hands.values())
    x.ask("Close", calls.CloseRequest(cycle=cycle))
    for count, wave in enumerate([[it] for it in hands[:4]] + [hands[4:]]):
        until(lambda: refusals() >= count, 30, 0.01)
        for hand in wave:
            hand.client.call("Withdraw", calls.WithdrawRequest(stamp=hand.stamp(), cause="news"))
    ended = x.expect("the schedule", lambda: x.ended(cycle))
    if ended.schedule.on_fallback < len(hands) or refusals() < 5 or not x.outputs(NAME, cycle):
        raise Stuck("the schedule wasn't edited")
    drawn = 30 * 0.8 + sum(x.admin.setpoints(it, cycle).periods[0].p_mw for it in x.hands)
    shown = float(x.table("flows.csv")[0]["loading_mva"])
    kinds = {it["kind"] for it in x.table("violations.csv") if it["element"] != "area"}
    is_said = any("power flow" in it for it in ended.schedule.alarms)
    return bool(kinds) or is_said, (
        f"{drawn:.0f} MW are drawn over the line of 100 MVA. flows.csv has {shown:.1f} MVA,"
        f" and the grid's violations are {sorted(kinds)}"
    )


main(check)
