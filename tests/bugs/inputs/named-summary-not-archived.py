"""The area is down over two gates. The first schedule names its summary, so the archive must have it."""

import time

from harness import CONTROL, TOP, Stuck, main
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("a", 2, 2, 1)])
    x.stop("area")
    cycle = x.gate(0)
    if not x.on_summary(cycle):
        raise Stuck("the schedule names no summary")
    if not CONTROL:
        x.gate(1)
    had_proof = any((x.state("area") / "proofs").iterdir())
    x.read()
    x.start("area")
    x.verdict(cycle)
    x.wait_for_summary()
    time.sleep(1)
    proof = TOP / f"area/archive/cycle-{cycle}.proof"
    schedule = x.admin.setpoints("t", cycle).schedule_id
    audited = x.flexgate("audit", schedule, "--proof", proof, check=False).returncode == 0
    in_state = any(
        int(it.name.split("-")[0]) == cycle for it in (x.state("area") / "proofs").iterdir()
    )
    return audited, (
        f"cycle {cycle} names a summary whose proof was {'' if had_proof else 'not '}on disk at the restart; "
        f"archived: {proof.exists()}, still in state: {in_state}, audit --proof passes: {audited}"
    )


main(check)
