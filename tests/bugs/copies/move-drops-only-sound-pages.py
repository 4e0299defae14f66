"""A move throws away the only sound copy of a proof.

One byte of the pages in the active copy's archive has rotted. The standby's are sound. The area is given another
standby, and the old one goes to `.left`, which is emptied after a week. Some copy outside `.left` must still be
able to prove the cycle again. The control damages nothing.
"""

import time
from itertools import product

from harness import CONTROL, TOP, Stuck, main, until
from harness.pooled import homes, running

AREA = "a001"


def check():
    pool, _ = running()
    active, standby, (third,) = homes(pool, AREA)
    proof = lambda machine: TOP / machine / AREA / "archive/cycle-1.proof"
    is_sound = lambda it: not pool.flexgate("reprove", proof(it), check=False).returncode
    pool.expect("both archives", lambda: proof(active).exists() and proof(standby).exists())
    # Later cycles no longer use those pages.
    forecast = pool.dated(pool.fleet / "areas" / AREA / "profiles.csv")
    device = (pool.fleet / "areas" / AREA / "devices.csv").read_text().splitlines()[1].split(",")[0]
    packs = sorted(proof(active).parent.glob("pages/*"), key=lambda it: -it.stat().st_size)
    pool.post(pool.pack({AREA: {"outages.csv": f"id\n{device}\n", "profiles.csv": forecast}}))
    time.sleep(2)
    pool.cycle_passes()
    time.sleep(3)
    # A file may also have pages that no proof uses, such as a coarse summary's.
    for pages, tenth in [] if CONTROL else product(packs, range(10)):
        sound = pages.read_bytes()
        rotten = bytearray(sound)
        rotten[(1000 + len(sound) * tenth // 10) % len(sound)] ^= 0xFF
        pages.write_bytes(rotten)
        if not is_sound(active):
            break
        pages.write_bytes(sound)
    before = {it: is_sound(it) for it in (active, standby)}
    if before != {active: CONTROL, standby: True}:
        raise Stuck(f"the proof is sound at {before}")

    pool.pool("m1", "move", AREA, active, "--standby", third)
    until(lambda: not proof(standby).exists(), 30)
    sound = lambda: [it for it in pool.machines if proof(it).exists() and is_sound(it)]
    holds, own = until(sound, 10), pool.state_of()["areas"][AREA]
    return bool(holds), (
        f"the area has folders on {own['copies']}, and cycle 1 can be proved again on {sound()}. "
        f"Its trouble is {own['trouble']!r}"
    )


main(check)
