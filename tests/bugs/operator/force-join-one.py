"""A power cut, after which one replica of five stays dead. One is told to join, as the manual says.

The control has two replicas restart while a third is dead, where one order is enough.
"""

import signal
import time

from lib import CONTROL, Exchange, main, say, until


def trial():
    x = Exchange(replicas=5)
    x.go_live()
    x.cycle()
    restarted = ("r1", "r2") if CONTROL else ("r1", "r2", "r3", "r4")
    x.stop(*restarted, "r5", how=signal.SIGKILL)
    x.start(*restarted)
    time.sleep(2)
    x.run("admin", "force-join", x.address(1), "--note", "order 1", quiet=False)
    orders = 1
    while not until(lambda: all(x.ping(n).serving for n in (1, 2, 3, 4)), 20 if orders == 1 else 3):
        if orders == 1:
            say(x.run("status")[1])
        orders += 1
        x.run("admin", "force-join", x.address(orders), "--note", f"order {orders}", quiet=False)
    time.sleep(3)
    noted = [it.detail for it in x.timeline() if "order " in it.detail]
    say("on the timeline:", noted)
    missing = [n for n in range(1, orders + 1) if not any(f"order {n}" in it for it in noted)]
    if orders == 1 and not missing:
        return True, "one order brought the cluster back, and is on the timeline"
    return False, (
        f"with four of five running intact it took {orders} force-joins to serve, "
        f"and orders {missing} took effect but never reached the timeline"
    )


main(trial)
