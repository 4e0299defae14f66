"""After period 1's pass, a forecast raises the load of period 0, so running.csv discharges the battery for its last 4.5 minutes.

The area is killed and started in period 1, and period 2 then needs the battery. Readings are 25 minutes apart. --control has no restart.
"""

import time

import live


def check(exchange):
    x = exchange([live.battery("a", 2, 2, 0.385)])
    x.flexgate(
        "admin", "hold", "t", "--note", "a fallback, whose outputs don't depend on the charge"
    )
    x.verdict(x.gate(0))
    x.go_to(0, 0)
    x.read()
    x.verdict(x.gate(1))
    x.flexgate("admin", "release", "t", "--note", "over")
    x.go_to(0, 10.5)
    x.load[0] = 2.5
    x.forecast()
    time.sleep(2)
    x.say(f"running.csv {x.table('running.csv')}, now.csv {x.table('now.csv')}")
    x.go_to(1, 2)
    if not live.CONTROL:
        x.kill("area")
        x.start("area")
    time.sleep(2)
    x.load[2] = 3.2
    x.forecast()
    x.read_meter()
    return live.judge_charge(x, 2)


live.main(check)
