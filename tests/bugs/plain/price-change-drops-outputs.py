"""The forecast rolls on, and no longer has the running period's row, which docs/area.md allows. Then the
operator changes the price in area.toml. --control sends area.toml again as it was."""

import time

import lib


def check(exchange):
    x = exchange([lib.battery("a", 2, 2, 1)], load={0: 3.0})
    x.pass_gate(0)
    x.go_to(0, 1)
    x.forecast(first=1)
    x.read()
    if not x.orders(0) or x.status()["alarm"]:
        raise lib.Stuck("the outputs were withdrawn before the change")
    settings = (x.input / "area.toml").read_text()
    x.deliver(
        "area.toml",
        settings if lib.CONTROL else settings.replace("price_per_mwh = 500", "price_per_mwh = 490"),
    )
    time.sleep(5)
    alarm = x.status()["alarm"]
    return (
        bool(x.orders(0)),
        f"now.csv has {x.table('now.csv')}, line at {x.loading():.0%}, alarm: {alarm and alarm['limit']}",
    )


lib.main(check)
