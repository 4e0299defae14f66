"""A pool of two shrinks to one machine, which then takes new readings. It stops, and the machine that was taken out
starts on its old disk, with its old `pool.toml`. That must not run the area, or answer 200.

With `--control` it isn't started.
"""

import time

from harness import CONTROL, TOP, main
from harness.pool import Pool


def check():
    pool = Pool(machines=2, areas=1, generate=["--mix=plain"])
    pool.STEP_S, (area,) = 90, pool.areas
    incarnation = lambda: pool.view(area).status.incarnation
    pool.start("m1", "m2")
    pool.settle()
    pool.pool("m1", "drain", "m2")
    pool.stop("m2")
    old, before = (TOP / "m2/pool.toml").read_text(), incarnation()
    pool.list_machines("m1")
    (TOP / "m2/pool.toml").write_text(old)
    pool.expect("the area to restart alone", lambda: incarnation() > before)
    pool.expect("a 200 from one disk", lambda: all(it["code"] == 200 for it in pool.read_all()))
    pool.stop("m1")
    last, codes = incarnation(), set()
    if not CONTROL:
        pool.start("m2")
        pool.expect("its copy", lambda: pool.state_of()["areas"].get(area))
        # Longer than the registry's silence and the other copy's head start together.
        time.sleep(20)
        codes = {it["code"] for it in pool.read_all()}
    claims = incarnation() - last
    return not claims and 200 not in codes, f"it made {claims} claims, and answered {codes}"


main(check)
