"""A new export of the network has other bus numbers, and the area rightly refuses it. Then the area restarts.

The export adds a tie's section, and the config now names that tie. With `--full-disk` the config stays, but the
disk of `state` was full for a moment before the restart (that needs the right to mount). With `--wipe`, `state` is lost.
The network must stay refused, or the outputs be safe. With `--control` it is a plain restart.
"""

import sys
import time

from harness import CONTROL, TOP, Stuck, main, mill, mounts, yard
from harness.documents import write_plain

FULL = "--full-disk" in sys.argv


def check():
    x = mill.site(lambda x: FULL and mounts.small_disk(x.state("area"), "16m"))
    x.deliver("area", "network.json", mill.renumbered())
    cause = x.expect("a refusal", lambda: x.status("area")["refused"].get("network.json"))
    if FULL and not CONTROL:
        filler = mounts.fill(x.state("area"))
        x.read_meter()
        time.sleep(1)
    x.stop("area")
    if FULL and not CONTROL:
        filler.unlink()
    elif "--wipe" in sys.argv and not CONTROL:
        x.wipe("area")
        time.sleep(9)
    elif not CONTROL:
        write_plain(TOP / "area/input", TOP / "u")
        (TOP / "u/area.toml").write_text(mill.SETTINGS.replace('"t"', '"u"'))
        x.flexgate("admin", "apply", "u", "--base", "1,0", "--section", "k=0,0", "--out", "u.toml")
        x.flexgate("admin", "enrol", "u.toml", "--operator", "op")
        x.deliver("scheduler", "interfaces.csv", "area,bus\nt,2\nu,2\n")
        x.flexgate("admin", "add-tie", "k", "--feeder", "t", "--neighbour", "u")
        config = x.folder("area") / "config.toml"
        config.write_text('ties = [{ tie = "k", branch = "line:2" }]\n' + config.read_text())
    x.start("area")
    time.sleep(3)
    x.read()
    x.wait_for_summary(must=False)
    verdict = x.verdict(x.gate(0))
    x.go_to(0, 1)
    time.sleep(3)
    if "is now bus" not in cause:
        raise Stuck(cause)
    return not x.orders(0) or x.loading() < 1.001, (
        f"before the restart: {cause[:90]!r}. After it: {verdict}, outputs {x.table('now.csv')}, "
        f"and the mill's line is at {x.loading():.0%}; {yard.signs(x)}"
    )


main(check)
