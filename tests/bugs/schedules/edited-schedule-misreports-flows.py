"""README: a violation that a schedule publishes is a true one. Here the true one is missing.

Eight areas relieve a line of 100 MVA. They withdraw one after another, each during a solve, so the fifth solve is edited.
With all on their fallbacks the line carries about 115 MVA. flows.csv has it under its rating, and nothing names the line.
With --control they all withdraw during the first solve, so the second has the overload.
"""

from harness import CONTROL, Stuck, calls, main, until
from harness.extremes import FULL_LINE, Extremes


def check():
    x = Extremes(case=FULL_LINE, deadline_s=120, threads=1)
    for name in x.others:
        x.submit(name)
    cycle, refusals = x.cycle().number, lambda: x.log("scheduler").count("frozen again")
    waves = [x.others] if CONTROL else [[it] for it in x.others[:4]] + [x.others[4:]]
    x.ask("Close", calls.CloseRequest(cycle=cycle))
    for count, wave in enumerate(waves):
        if not until(lambda: refusals() >= count, 20, 0.002):
            break
        for hand in map(x.hands.get, wave):
            hand.client.call(
                "Withdraw", calls.WithdrawRequest(stamp=hand.stamp(), cause="its input changed")
            )
    ended = x.expect("the schedule", lambda: x.ended(cycle))
    if ended.schedule.on_fallback < len(x.hands) or not x.outputs("scheduler", cycle):
        raise Stuck("a schedule came before the last withdrawal")
    drawn = 30 * 0.8 + sum(x.admin.setpoints(it, cycle).periods[0].p_mw for it in x.hands)
    shown = float(x.table("flows.csv")[0]["loading_mva"])
    named = [it for it in x.table("violations.csv") if it["kind"] == "overload"]
    return bool(named) and shown >= drawn, (
        f"{drawn:.0f} MW are drawn over the line of 100 MVA. flows.csv has {shown:.1f} MVA, and violations.csv {len(named)} overloads"
    )


main(check)
