"""The registry is restored from a backup of three cycles ago, while an area runs on.

The running period must keep its outputs, and the next must pass, though its cycle's number has been
used. `--control` restores a backup of a moment ago.
"""

from harness import CONTROL, TOP, main, unix
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("a", 2, 2, 1.5)], load={2: 2.5, 3: 3.0})
    back_up = lambda: x.flexgate("admin", "back-up", x.state(x.leader()), TOP / "backup")
    if not CONTROL:
        back_up()
    for period in range(3):
        x.pass_gate(period)
        x.go_to(period, 1)
        x.read()
    if CONTROL:
        back_up()
    x.stop("scheduler", *x.members)
    for n in x.members:
        x.wipe(n)
        x.flexgate("admin", "restore", TOP / "backup", x.state(n))
    x.start(*x.members, "scheduler")
    x.expect("the present cycle", lambda: unix(x.cycle().start) == x.at(3))
    x.read()
    x.wait_for_summary()
    running = x.loading()
    verdict = x.verdict(x.gate(3))
    line = f"the running period loads the line to {running:.0%}, and the next is {verdict}"
    return verdict == "passed" and running < 1.001, line


main(check)
