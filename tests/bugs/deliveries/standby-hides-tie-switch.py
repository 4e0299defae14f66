"""A tie's switch reaches only the standby, which answers 200. Both machines are healthy throughout.

The switch must reach the registry, and the next outputs must allow for it.
`--control` sends it to both.
"""

import importlib
import time

from harness import CONTROL, main
from harness.pair import BOTH
from harness.plant import battery

Tied = importlib.import_module("takeover-loses-tie-switch").Tied


def check():
    ties = 'ties = [{ tie = "t1", branch = 2 }, { tie = "t2", branch = 3 }]'
    x = Tied([battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)], {0: 2.5, 1: 2.5}, ties)
    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    x.reached = set(BOTH) if CONTROL else {"b"}
    x.switch("t1")
    x.reached = set(BOTH)
    for _ in range(3):
        time.sleep(10)
        x.read()
    verdict = x.verdict(x.gate(1))
    x.go_to(1, 1)
    alarms = sorted(set(x.view("t").status.alarms) - {"generous"})
    health = {it: x.health(it)[0] for it in BOTH}
    holds, line = x.serves("a", 1, 2)
    return holds and x.feeders()["t1"] == "t", (
        f"the registry's feeders are {x.feeders()}, and t feeds t1; its alarms: {alarms}; /health: {health};"
        f" the next schedule {verdict}; {line}"
    )


main(check)
