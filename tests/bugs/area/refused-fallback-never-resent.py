"""The exchange grows past the area's enrolled limit, so its reading is refused. The administrator enrols it for more.

The area is then held on fallback, which must be its latest meter row. --control enrols it before the reading comes.
"""

import time

import lib


def check(exchange):
    def prepare(x):
        x.apply_flags = ["--p-mw=-1.5,1.5"]

    x = exchange([lib.battery("a", 0.2, 1, 0.5)], prepare=prepare)
    x.pass_gate(0)
    x.go_to(0, 2)
    x.flexgate("admin", "apply", x.input, "--base", "1.8,0", "--p-mw=-3,3", "--out", "wider.toml")
    widen = lambda: x.flexgate("admin", "enrol", "wider.toml", "--operator", "op")
    if lib.CONTROL:
        widen()
    x.load.update({n: 1.8 for n in range(0, lib.ROWS)})
    x.forecast()
    x.deliver("meter.csv", f"time,p_mw,q_mvar\n{lib.iso(x.now())},1.8,0\n")
    if not lib.CONTROL:
        lib.expect(
            "the reading to be refused",
            lambda: any("fallback was refused" in it for it in x.view().status.findings),
        )
        time.sleep(1)
        widen()
    x.wait_for_summary()  # The summary is offered again by itself.
    time.sleep(3)
    x.flexgate("admin", "hold", "t", "--note", "protection tests")
    findings = list(x.view().status.findings)
    cycle = x.gate(1)
    held_at = x.admin.setpoints("t", cycle).periods[0].p_mw
    verdict = x.verdict(cycle)
    return (
        abs(held_at - 1.8) < 0.01,
        f"the meter reads 1.8 MW, the schedule holds it at {held_at:.2f} MW ({verdict}), and the registry's findings are {findings}",
    )


lib.main(check)
