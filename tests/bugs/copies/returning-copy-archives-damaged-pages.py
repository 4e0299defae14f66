"""docs/standby.md: a copy counts as a standby only if it has "the proofs and the archive". Otherwise "they are sent".

A block of the active copy's newest pages is damaged, and its machine fails after the gate. The standby has sound pages, takes over
and archives the proof. The first machine comes back and counts as a standby, and then the second is lost for good.
--control: no block is damaged.
"""

import time

from harness import CONTROL, Stuck, main, say
from harness.pair import Pair
from harness.plant import battery


def check():
    x = Pair([battery("x", 1.5, 40, 30), battery("y", 1.5, 40, 30)])
    x.read()
    x.wait_for_summary()
    time.sleep(3)
    x.stop("scheduler")
    for pack in [] if CONTROL else (x.state("a") / "pages").glob("pages-*"):
        with pack.open("r+b") as file:
            file.seek(pack.stat().st_size // 8192 * 4096)
            file.write(b"\1" * 4096)
    cycle = x.close()
    time.sleep(2)
    x.fail("a")
    x.expect("the takeover", lambda: not x.status("b")["waiting"])
    time.sleep(2)
    x.start("scheduler")
    if x.verdict(cycle) != "passed" or not x.on_summary(cycle):
        raise Stuck("the cycle did not pass on a summary")

    def audit(who):
        proof = x.folder(who) / f"archive/cycle-{cycle}.proof"
        x.expect("the proof", proof.exists)
        done = x.flexgate("audit", x.ended(cycle).schedule.id, "--proof", proof, check=False)
        return done.stderr.strip().split(": ")[-1] if done.returncode else None

    if audit("b"):
        raise Stuck("the second copy's proof is not whole")
    x.boot("a")
    x.wait_in_step("a")
    time.sleep(20)
    say("warnings:", {it: list(x.status(it)["warnings"]) for it in "ab"})
    x.fail("b")
    x.expect("the takeover", lambda: not x.status("a")["waiting"])
    time.sleep(5)
    said = audit("a")
    return not said, f"the audit of the only proof that is left says: {said or 'passed'}"


main(check)
