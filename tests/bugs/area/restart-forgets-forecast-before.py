"""A new forecast has dropped the running period's row, which the one before then stands in for. The area is killed."""

import time

import lib


def check(exchange):
    x = exchange([lib.battery("a", 2, 2, 1)], load={0: 3.0})
    x.pass_gate(0)
    x.forecast(first=0 if lib.CONTROL else 1)
    x.go_to(0, 2)
    x.read()
    if not x.orders(0):
        raise lib.Stuck("the outputs were withdrawn before the kill")
    x.kill("area")
    x.start("area")
    time.sleep(5)
    alarm = x.status()["alarm"]
    return (
        bool(x.orders(0)),
        f"after the restart now.csv has {x.table('now.csv')}, line at {x.loading():.0%}, alarm: {alarm and alarm['limit']}",
    )


lib.main(check)
