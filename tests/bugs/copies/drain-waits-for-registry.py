"""To patch or restart a machine, run `pool drain`. In a pool of two it waits until the other machine has everything.

The machine to be restarted runs no area, its standby is up to date, and the other machine has every scheduled proof. But the registry
is out of reach. With `--control` it isn't.
"""

import time

from harness import CONTROL, TOP, Stuck, main
from harness.pooled import homes, running

AREA = "a001"


def check():
    x, _ = running(machines=2, areas=1, buses="30")
    x.read_all()
    last = x.cycle_passes()
    active, standby, _ = homes(x, AREA)
    for it in active, standby:
        x.expect("the archives", (TOP / it / AREA / f"archive/cycle-{last}.proof").exists)
    x.settle()
    time.sleep(2)
    proofs = lambda machine: {it.name for it in (TOP / machine / AREA / "state/proofs").iterdir()}
    spare = proofs(standby) - proofs(active)
    if not CONTROL:
        x.stop(*[it for it in x.running if isinstance(it, int)])
    done = x.pool(active, "--patience=30", "drain", standby, check=False)
    if done.returncode and "proofs" not in done.stderr:
        raise Stuck(done.stderr)
    return (
        not done.returncode,
        f"the drain said {done.stdout + done.stderr!r}; only the standby's state has {spare}",
    )


main(check)
