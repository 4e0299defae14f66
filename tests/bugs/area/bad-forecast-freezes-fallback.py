"""An area restarts with a bad forecast in its folder. Its meter is good, so that must be its fallback."""

import time

import lib


def check(exchange):
    x = exchange([lib.battery("a", 2, 2, 1)])
    x.pass_gate(0)
    good = x.forecast_text()
    x.deliver("profiles.csv", good[: good.index("\n", 2000) + 25])  # Cut off within a row.
    lib.expect("the refusal", lambda: "profiles.csv" in x.status()["refused"])
    if not lib.CONTROL:
        x.kill("area")
        x.start("area")
    x.flexgate("admin", "hold", "t", "--note", "so that the control is on fallback too")
    for period, metered in ((1, 1.6), (2, 0.3)):
        x.go_to(period - 1, 8)
        x.deliver("meter.csv", f"time,p_mw,q_mvar\n{lib.iso(x.now())},{metered},0\n")
        time.sleep(2)
        cycle = x.gate(period)
        x.verdict(cycle)
    status, published = x.status(), x.admin.setpoints("t", cycle).periods[0].p_mw
    x.say(f"refused {status['refused']}, uncertified {status['uncertified']}")
    return (
        abs(published - metered) < 1e-3,
        f"the meter said {metered} MW two minutes before the gate, and the fallback published is {published:.3f} MW",
    )


lib.main(check)
