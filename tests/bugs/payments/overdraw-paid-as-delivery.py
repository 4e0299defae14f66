"""Readings beyond the enrolled limits are left out of the mean, and the others are stretched over their time.

The connection is enrolled for 1.2 MW. The plan is 1 MW and the setpoint 0.2 MW. In each of three
periods the plant keeps the setpoint for the last minute only, and draws 1.3 MW for the other 14.
Every reading gets 200. With --control the enrolment allows 1.4 MW.
"""

from harness import CONTROL, iso, main, say, unix
from harness.books import Paid, due, show
from harness.formats import meter_text


def check():
    site = Paid()
    limits = f"--p-mw=-2,{1.4 if CONTROL else 1.2}"
    site.deliver("area", "area.toml", "exchange_mw = [-2, 1.19]\n" + site.settings_text)
    site.flexgate("admin", "apply", "area/input", "--base", "1,0", limits, "--out", "narrow.toml")
    site.flexgate("admin", "enrol", "narrow.toml", "--operator", "op")
    asked, means, answers = [site.asked(site.pass_gate(0))], [], set()
    for period in range(3):
        for minute in range(1, 16):
            if minute == 10:
                site.read_charge()
                asked.append(site.asked(site.pass_gate(period + 1)))
            site.go_to(period, minute)
            p_mw, q_mvar = asked[period] if minute == 15 else (1.3, 0)
            text = meter_text(iso(site.at(period, minute)), f"{p_mw:.6f}", f"{q_mvar:.6f}")
            answers.add(site.put("area", "meter.csv", text, 20)[0])
        has = lambda: unix(site.view("t").status.metered_at) == site.at(period + 1)
        site.expect("the registry to have the reading", has)
        means.append((14 * 1.3 + asked[period][0]) / 15)
    lines = site.statement()
    show(lines)
    say("PUT answered", answers, "and the findings are", site.findings())
    paid = [float(lines[it]["payment"] or 0) for it in range(3)]
    right = [due(lines[it], means[it]) for it in range(3)]
    return paid == right, (
        f"the meter's means are {means[0]:.3f} MW, above the plan, so {right} is due. "
        f"The statement shows {lines[0]['metered_mw']} MW and pays {paid}"
    )


main(check)
