"""`pool move` says truly whether the area moved, though its machine hears of the order's end before the move.

The command's machine has slow links to the area's two machines, and a quick one to a fourth, which passes the
orders on. In the control no link is slow.
"""

from harness import CONTROL, main
from harness.pooled import LinkedPool, homes, running

AREA = "a001"


def check():
    pool, _ = running(machines=4, areas=1, kind=LinkedPool, buses="30")
    active, standby, (own, _) = homes(pool, AREA)
    if not CONTROL:
        slow = [(own, active), (active, own), (own, standby), (standby, own)]
        pool.links.set(slow, delay=0.3)
    said = []
    for to in standby, active, standby:
        pool.expect("every machine", lambda: pool.is_settled(own))
        done = pool.pool(own, "move", AREA, to, check=False)
        pool.expect("the move", lambda: pool.state_of(to)["areas"][AREA]["active"] == to)
        said += [done.stderr.strip()] if done.returncode else []
    return not said, f"the area moved three times, and the commands' errors were {said}"


main(check)
