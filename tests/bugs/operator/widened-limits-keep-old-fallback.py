"""A meter reading is beyond an area's enrolled limits. The administrator widens them, as the alarm asks."""

import time

from lib import CONTROL, Exchange, expect, iso, main, say


def trial():
    x = Exchange(ties=False)
    x.enrol("a001", "--p-mw=-20,20" if CONTROL else "--p-mw=-20,3")
    x.go_live()
    expect("the first reading", lambda: abs(x.status_of("a001").fallback.p_mw - 2.1) < 1e-6)
    x.deliver("a001", "meter.csv", f"time,p_mw,q_mvar\n{iso(time.time() + 1)},4.0,0.5\n")
    expect(
        "an answer to it",
        lambda: (
            any("fallback" in it for it in x.status_of("a001").findings)
            or x.status_of("a001").fallback.p_mw == 4
        ),
    )
    say(x.must("status"))
    x.must(
        "admin", "apply", "a001/input", "--base", "4.0,0.5", "--p-mw=-30,30", "--out", "wider.toml"
    )
    x.must("admin", "enrol", "wider.toml", "--operator", x.status_of("a001").operator, quiet=False)
    time.sleep(8)
    say(x.must("status"))
    findings = list(x.status_of("a001").findings)
    x.must("admin", "hold", "a001", "--note", "any cause of a fallback")
    cycle, _ = x.gate()
    published = x.admin.setpoints("a001", cycle).periods[0].p_mw
    if abs(published - 4.0) < 1e-6:
        return True, "the fallback is the latest reading"
    if findings:
        return True, f"the fallback is old, but the alarm stands: {findings}"
    return (
        False,
        f"the meter and the application say 4.0 MW, the alarm is gone, and the published fallback is {published} MW",
    )


main(trial)
