"""Only two plain files that cut-off copies numbered are a conflict.

On 0.6.0, a plain list gets 200, so both copies have it. Its machine dies, the successor gets a newer list, and the area is moved to two
other machines. The pool is upgraded, and the dead machine returns on the new program. With `--control` it had returned before the upgrade.
"""

import signal
import sys
import time

from harness import CONTROL, FLEXGATE, TOP, Stuck, main, until
from harness.last_release import last_release
from harness.pooled import homes, put, running

AREA = "a001"


def use(program):
    for name, module in list(sys.modules.items()):
        if name.startswith("harness") and hasattr(module, "FLEXGATE"):
            module.FLEXGATE = program


def check():
    use(last_release("0.6"))
    x, _ = running(machines=4, areas=1, buses="30")
    own = lambda: x.state_of()["areas"][AREA]
    first, second, others = homes(x, AREA)
    x.expect("200 for the list", lambda: put(x, first, AREA, "outages.csv", "id\n")[0] == 200)
    x.stop(first)
    x.expect("a takeover", lambda: own()["active"] == second and own()["state"] == "running")
    if (answer := put(x, second, AREA, "outages.csv", "id\n\n"))[0] not in (200, 202):
        raise Stuck(f"the second list got {answer}")
    x.cycle_passes()
    x.pool(second, "move", AREA, others[0], "--standby", others[1])
    x.settle()

    def come_back():
        x.start(first)
        x.expect("the old copy to leave", lambda: not (TOP / first / AREA).exists())

    if CONTROL:
        come_back()
    use(FLEXGATE)
    replicas = [it for it in x.running if isinstance(it, int)]
    for group in replicas, ["scheduler"], [it for it in x.machines if it in x.running]:
        x.stop(*group, how=signal.SIGTERM)
        x.start(*group)
    x.settle()
    if not CONTROL:
        come_back()
    time.sleep(2)
    is_alarmed = until(lambda: "each copy" in (own()["trouble"] or ""), 5)
    return not is_alarmed, f"the area's trouble is {own()['trouble']!r}"


main(check)
