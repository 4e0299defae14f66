"""Damage at one copy never takes the other's last sound copy of a proof.

A file of pages in the active copy's archive has a damaged page, and then grows, as it does when a later proof shares it.
--control: it only grows.
"""

import time

from harness import CONTROL, main
from harness.pair import Pair
from harness.plant import battery


def check():
    x = Pair([battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)], load={0: 3.0})
    x.read()
    proof = x.folder("b") / f"archive/cycle-{x.pass_gate(0)}.proof"
    x.expect("the standby's copy", proof.exists)
    x.flexgate("reprove", proof)
    x.fail("b")
    packs = [it for it in (x.folder("a") / "archive/pages").iterdir() if "." not in it.name]
    for pack in packs:
        sound = pack.read_bytes()
        pack.write_bytes(bytes([sound[0] ^ (not CONTROL)]) + sound[1:] + b"a later page")
    x.boot("b")
    has_come = lambda it: (proof.parent / "pages" / it.name).stat().st_size == it.stat().st_size
    x.expect("the longer files", lambda: all(map(has_come, packs)))
    time.sleep(1)
    code, said = x.run("reprove", proof)
    return code == 0, f"at the standby, `reprove` says: {said.splitlines()[-1]}"


main(check)
