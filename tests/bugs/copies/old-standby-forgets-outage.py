"""Promise 9: a successor uses no list older than one that its predecessor told the registry of.

A pair of 0.6.0 is upgraded one machine at a time. While `a` runs the new program and `b` the old, battery x goes out, and `a` is told.
`a` then dies, and `b` takes over and is upgraded. Its operator delivers each file that it says it lacks.
With `--control` both were upgraded together, and the link between them is cut instead.
With `--returns` nothing is delivered, but `a` comes back, with every document: the area must have outputs again.
"""

import signal
import sys
import time

from harness import CONTROL, FLEXGATE, main, pair, processes, say, until
from harness.last_release import last_release
from harness.plant import battery

X_OUT = "id\nx\n"


class Aged(pair.Pair):
    def launch(self, who):
        super().launch(who, **({} if who in pair.BOTH else {"program": (processes.FLEXGATE,)}))


def check():
    processes.FLEXGATE = pair.FLEXGATE = last_release("0.6")
    x = Aged([battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)], load={0: 3.0})
    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    processes.FLEXGATE = pair.FLEXGATE = FLEXGATE
    for group in x.members, ["scheduler"], list("ab" if CONTROL else "a"):
        x.stop(*group, how=signal.SIGTERM)
        x.start(*group)
        x.leader()
        time.sleep(3)
    runs = lambda who: x.status(who)["incarnation"] == x.view("t").status.incarnation
    x.expect("a to run it", lambda: runs("a") and x.status("a")["incarnation"] > 1)
    if CONTROL:
        x.links.cut(["a"], ["b"])
    x.reached = {"a"}
    x.read()
    say(x.put("a", "outages@900.csv", X_OUT, 20))
    x.plant.out = {"x"}
    x.expect("outputs without x", lambda: list(x.plant.told(0)) == ["y"])
    x.expect("the registry's note", lambda: b"outages.csv" in x.view("t").SerializeToString())
    x.fail("a")
    x.links.heal(reset=True)
    x.wait_followed("b")
    time.sleep(3)
    before = x.view("t").status.incarnation
    x.fail("b")
    x.boot("b")
    x.expect("b to run it", lambda: runs("b") and x.status("b")["incarnation"] > before)
    x.reached = {"b"}
    x.read()
    lacked = lambda: [it for it in x.status("b")["refused"] if x.lacks("b", it)]
    say("it lacks", until(lacked, 10))
    if "--returns" in sys.argv:
        x.boot("a")
        until(lambda: x.plant.told(0), 45)
        return x.serves("b", 0)
    while files := until(lacked, 3):
        for file in files:
            text = X_OUT if file == "outages.csv" else x.held("b", file)
            say(file, x.put("b", file.replace(".", "@1-1."), text, 20))
        if lacked() == files:
            break
    x.read()
    return x.judge("b", 0)


main(check)
