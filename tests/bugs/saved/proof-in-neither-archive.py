"""The archive keeps the proof of each scheduled summary, and one machine of two may fail.

The standby has the proof of cycle 1 in its `state`. Its `archive` is on a disk that is full for a few seconds, over the gate.
The active machine is then lost, and room is made. With `--control` that disk has room. It needs the right to mount.
"""

import time

from harness import CONTROL, main, mounts, say, until
from harness.pair import Pair
from harness.plant import battery


class Small(Pair):
    def enrolled(self):
        mounts.small_disk(self.folder("b") / "archive", "8m")


def check():
    x = Small([battery("x", 1.5, 4, 3)])
    archive = x.folder("b") / "archive"
    proofs = lambda: sorted(it.name[:20] for it in (x.state("b") / "proofs").iterdir())
    say("the standby's state has", x.expect("the proof", proofs))
    filler = None if CONTROL else mounts.fill(archive)
    proof = archive / f"cycle-{x.pass_gate(0)}.proof"
    time.sleep(8)
    say("and after the gate", proofs(), "with the alarms", list(x.view("t").status.alarms))
    x.fail("a")
    if filler:
        filler.unlink()
    x.wait_followed("b")
    until(proof.exists, 15)
    say(
        *(
            it
            for it in (x.folder("b").parents[1] / "b.log").read_text().splitlines()
            if "proof" in it
        )
    )
    code = x.run("reprove", proof)[0]
    return not code, f"the successor's archive has {[it.name for it in archive.glob('*.proof')]}"


main(check)
