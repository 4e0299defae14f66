"""The link between the machines is down. Both get a switching list that closes branch 2, and later a network file in which
another branch has that row. The active copy rightly refuses that. Then its machine fails.

The successor must not close the other branch in its model. `--control` leaves the link up.
"""

import importlib
import time

from harness import CONTROL, main, say
from harness.pair import Pair
from harness.plant import battery


class Branched(Pair):
    NETWORK = importlib.import_module("takeover-loses-tie-switch").Tied.NETWORK


def check():
    x = Branched([battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)], {0: 2.5})
    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    if not CONTROL:
        x.links.cut(["a"], ["b"])
    x.plant.load = {0: 2.5 + 0.6}
    x.deliver("area", "switching.csv", "branch,closed\n2,1\n")
    time.sleep(4)
    x.show("with the branch closed")
    *head, second, third, end = Branched.NETWORK.splitlines(keepends=True)
    x.deliver("area", "network.m", "".join([*head, third, second, end]))
    say("a refuses", x.expect("a refusal", lambda: x.status("a")["refused"]))
    time.sleep(3)
    x.fail("a")
    x.wait_followed("b")
    return x.judge("b", 0)


main(check)
