"""A reading in mid-period says that one of two batteries is empty. It must be told to give nothing."""

import time

import lib


def check(exchange):
    x = exchange([lib.battery("a", 2, 1, 0.5), lib.battery("b", 1.2, 1, 0.5)], load={0: 3.7})
    x.pass_gate(0)
    x.go_to(0, 9.5)
    x.say(f"now.csv {x.table('now.csv')}")
    if x.orders(0).get("a", 0j).real < 0.2:
        raise lib.Stuck("the schedule makes no use of battery a")
    if not lib.CONTROL:
        x.energy["a"] = 0.0  # It had less than its last reading said.
    x.read()
    time.sleep(4)
    x.read()
    time.sleep(4)
    told, alarm = x.orders(0).get("a", 0j).real, x.status()["alarm"]
    x.say(f"now.csv {x.table('now.csv')}")
    line = (
        f"battery a reads {x.energy['a']:.3f} MWh and is told to give {told:.3f} MW, "
        f"line at {x.loading():.0%}, {'an' if alarm else 'no'} alarm"
    )
    return x.overdraft(0) < 0.002, line


lib.main(check)
