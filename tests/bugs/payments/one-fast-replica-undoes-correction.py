"""Of two meter rows with one date the higher revision stands, at whichever copy, and no promise depends on clocks.

The active copy's clock and one replica's are 4 s fast. It gets a wrong mean, and 2 s later the standby gets the correction.
No `trial`. With --control all clocks are right.
"""

import shutil
import time

import harness.fleet
from harness import CONTROL, PERIOD_S, TOP, Stuck, calls, free_port, iso, main, until
from harness.linked import Linked

harness.fleet.after_next = lambda: (int(time.time()) // PERIOD_S - 4) * PERIOD_S
WAIT_S = 2


def check():
    c, ports = Linked(real=2), [free_port(), free_port()]
    head = (c.folder("a001") / "config.toml").read_text().split("[registry]")[0]
    shutil.copytree(c.folder("a001"), c.folder("twin"))
    for n, name in enumerate(["a001", "twin"]):
        pair = f'[standby]\nlisten = "127.0.0.1:{ports[n]}"\npeer = "127.0.0.1:{ports[1 - n]}"\n'
        c.configure(name, c.listeners(name) + head + pair)
    (TOP / "offset").write_text("0" if CONTROL else "4")
    c.environment["a001"] = {"FLEXGATE_CLOCK_OFFSET_FILE": str(TOP / "offset")}
    c.links.set([("a001", 2), ("a001", 3)], delay=0.02)  # The fast replica is its nearest.
    for n in [1]:
        c.environment[n] = {"FLEXGATE_CLOCK_OFFSET_FILE": str(TOP / "offset")}
        c.stop(n), c.start(n), c.wait_healthy()
    c.feed()
    c.start(*c.schedulers, "a001")
    c.expect("its start", lambda: c.view("a001").status.incarnation)
    c.start("twin")
    c.expect("a standby", lambda: c.status("twin")["waiting"])
    c.gate(), c.gate()
    end = c.first_start + PERIOD_S
    request = calls.ReadStatementRequest(since=iso(c.first_start), until=iso(end), area="a001")
    metered = lambda: c.ask("ReadStatement", request).lines[0].metered.p_mw

    def put(name, p, revision):
        text = f"time,p_mw,q_mvar\n{iso(end)},{p},0.5\n{iso(int(time.time()))},2.1,0.5\n"
        if (got := c.put(name, f"meter@{revision}.csv", text, 10))[0] != 200:
            raise Stuck(str(got))

    time.sleep(3)
    put("a001", 1.1, 1001)
    c.expect("the first figure", lambda: metered() == 1.1)
    time.sleep(WAIT_S)
    put("twin", 1.9, 1002)
    holds = bool(until(lambda: metered() == 1.9, 55, 1))
    said = {it: (c.status(it)["alarm"], c.status(it)["warnings"]) for it in ("a001", "twin")}
    return (
        holds,
        f"1.1 MW was corrected to 1.9, with 200. The statement has {metered()}. Alarms and warnings: {said}",
    )


main(check)
