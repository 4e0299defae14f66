"""The area is down over a gate and starts again before the next period. The running one keeps its outputs."""

import time

import lib


def check(exchange):
    x = exchange([lib.battery("a", 2, 2, 1.5)], load={0: 3.0, 1: 3.0})
    x.pass_gate(0)
    x.go_to(0, 9)
    x.read()
    x.wait_for_summary()
    x.kill("area")
    if lib.CONTROL:
        x.start("area")
        time.sleep(2)
    cycle = x.gate(1)
    if not lib.CONTROL:
        x.start("area")
    verdict = x.verdict(cycle)
    time.sleep(2)
    alarm = "an" if x.status()["alarm"] else "no"
    return (
        bool(x.orders(0)),
        f"{verdict}; running.csv has {x.table('running.csv')}, line at {x.loading():.0%}, {alarm} alarm",
    )


lib.main(check)
