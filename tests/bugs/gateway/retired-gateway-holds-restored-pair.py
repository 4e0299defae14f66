"""A pair works again after a restore by the manual's steps.

Its gateway was retired long before, as docs/gateway.md says, and it has been fed by files since.
With `--control` that gateway never had a breaker's point.
"""

import re
import signal
import time

from harness import CONTROL, TOP, iso, main, until
from harness.formats import charge_text, meter_text
from harness.room import Gateway, Room


def feed(x):
    for copy in "t", "spare":
        x.deliver(copy, "meter.csv", meter_text(iso(round(x.now())), 1.9, 0))
        x.deliver(copy, "charge.csv", charge_text(iso(round(x.now())), {"store": 20}))
        x.deliver(copy, "switching.csv", "branch,closed\nbus:2-3,1\n")
        x.deliver(copy, "outages.csv", "id\n")


def check():
    x = Room()
    x.add_standby("t", "spare")
    x.start("t")
    points = {} if CONTROL else {10: ("breaker", "bus:2-3", True)}
    Gateway(x, "gateway", "t", "t", x.source(), points)
    x.wait_for_summaries()
    x.start("spare")
    x.expect("the pair", lambda: x.view("t").status.has_standby)
    x.expect("the point", lambda: CONTROL or x.status("t").get("points"))
    x.stop("gateway", how=signal.SIGTERM)
    file = TOP / "gateway/points.csv"
    file.write_text(re.sub(r"(t,breaker,.*,)1?\n", r"\g<1>0\n", file.read_text()))
    x.start("gateway")
    x.expect("the point to go", lambda: not x.status("t").get("points"))
    x.stop("gateway", how=signal.SIGTERM)
    feed(x)
    x.wait_for_summaries()
    x.gate()
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")

    x.stop_all(signal.SIGTERM)
    for who in *x.members, "t", "spare":
        x.wipe(who)
    for n in x.members:
        x.flexgate("admin", "restore", "backup", x.state(n))
    x.start(*x.members, "scheduler", "t", "spare")
    x.expect("a new incarnation", lambda: x.view("t").status.incarnation > 1)
    for _ in range(2):
        time.sleep(3)
        feed(x)
        time.sleep(3)
        if until(lambda: x.has_summary("t"), 15):
            return True, "the area has a summary again"
        said = [x.status(it).get("refused") for it in ("t", "spare")]
        x.stop("t", "spare", how=signal.SIGTERM)
        x.start("t", "spare")
    return False, f"no summary, though every list was delivered and both copies restarted: {said}"


main(check)
