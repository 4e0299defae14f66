"""A standby gets every proof of the archive.

One old proof in the standby's archive has a sector that can't be read. The active copy's is sound.
Three more cycles run, and then the active machine's disk is lost.
--control: that sector has wrong bytes instead, and can be read.
"""

import shutil
import time

from harness import CONTROL, main, say, shims, until
from harness.pair import Pair
from harness.plant import battery


def check():
    x, cycles = Pair([battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)], load={0: 3.0}), []
    proof = lambda cycle: x.folder("b") / f"archive/cycle-{cycle}.proof"
    x.read()
    old = proof(x.pass_gate(0))
    x.expect("the standby's copy", old.exists)
    x.fail("b")
    if CONTROL:
        old.write_bytes(bytes(512) + old.read_bytes()[512:])
    else:
        shims.bad_sector(x, "b", old.stat().st_ino, 0)
    x.boot("b")
    x.expect("a standby", lambda: x.status("b")["waiting"])
    time.sleep(4)
    for period in 1, 2, 3:
        x.read()
        cycles.append(x.pass_gate(period))
    lacking = lambda: [it for it in cycles if not proof(it).exists()]
    until(lambda: not lacking(), 25)
    before = lacking()
    say("warnings:", x.status("a")["warnings"], "has_standby:", x.view("t").status.has_standby)
    x.fail("a")
    shutil.rmtree(x.folder("a") / "archive")
    x.wait_followed("b")
    until(lambda: not lacking(), 15)
    return not before, (
        f"of cycles {cycles}, the standby's archive lacks {before}, and {lacking()} after it took over"
    )


main(check)
