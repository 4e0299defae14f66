"""Promise 9, and the changelog's "A standby's folder may be emptied or left as it is".

On 0.5.0, the standby's service is stopped for maintenance. The feed still reaches its folder with a list in which
battery x is out. That machine is then shut down, and the active copy gets the next list: x is back, and y is out.
Both copies are upgraded together, by step 8. With `--control` the standby's folder is emptied first.
"""

import shutil
import signal
import time

from harness import CONTROL, FLEXGATE, main, pair, processes, until
from harness.last_release import last_release
from harness.plant import battery


class Aged(pair.Pair):
    def launch(self, who):
        super().launch(who, **({} if who in pair.BOTH else {"program": (processes.FLEXGATE,)}))


def take_out(x, name):
    x.deliver("area", "outages.csv", f"id\n{name}\n")
    x.plant.out = {name}
    x.expect("the outage", lambda: x.plant.told(0) and name not in x.plant.told(0))


def check():
    processes.FLEXGATE = pair.FLEXGATE = last_release("0.5")
    stores = [battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)]
    x = Aged(stores, load={0: 3.0}, files={"outages.csv": "id\n"})
    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()

    x.stop("b", how=signal.SIGTERM)
    take_out(x, "x")
    x.reached = {"a"}
    time.sleep(2)
    take_out(x, "y")
    x.show("on 0.5.0")

    processes.FLEXGATE = pair.FLEXGATE = FLEXGATE
    for names in x.members, ["scheduler"]:
        x.stop(*names, how=signal.SIGTERM)
        x.start(*names)
        x.leader()
    x.stop("a", how=signal.SIGTERM)
    if CONTROL:
        shutil.rmtree(x.folder("b") / "input")
        (x.folder("b") / "input").mkdir()
    x.boot("a")
    x.boot("b")
    x.expect("the upgraded area", lambda: x.view("t").status.incarnation > 1)
    time.sleep(5)
    x.read()
    until(lambda: "y" in x.plant.told(0), 15)
    holds, line = x.judge(x.plant.followed, 0, 3)
    listed = x.held(x.plant.followed, "outages.csv").split()[1:]
    warnings = sorted(x.status(x.plant.followed)["warnings"])
    return holds and "y" not in x.plant.told(
        0
    ), f"its list is {listed}; {line}; warnings: {warnings}"


main(check)
