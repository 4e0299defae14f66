"""A dead machine is replaced under its name, as docs/pool.md says. The old one then comes back, and claims areas.

Eight areas run on m1, with their standbys on m2. m2 dies, and another m2 starts at a new address. Readings get 200.
The old machine is powered on again, with its disk and its old pool.toml. Then m1 dies. The new m2 is an
up-to-date standby, so every area must have outputs within 15 s. The two race, so m1 dies up to four times.
The control leaves the old machine off.
"""

import json
import shutil
import subprocess
import time

from harness import CLEANUP, CONTROL, FLEXGATE, TOP, free_port, main, until
from harness.pooled import running


def gather(pool):
    for area in pool.areas:
        pool.pool("m1", "move", area, "m1", "--standby", "m2")
    pool.settle()


def check():
    pool, follower = running(areas=8)
    gather(pool)
    pool.stop("m2")
    time.sleep(0.5)
    (TOP / "m2").rename(TOP / "old-m2")
    (TOP / "m2").mkdir()
    shutil.copy(TOP / "m1/pool.key", TOP / "m2")
    pool.doors["m2"] = free_port()
    pool.list_machines("m1", "m2", "m3")
    pool.start("m2")
    pool.expect("the loss to be seen", lambda: not pool.is_settled())
    pool.settle()
    pool.expect("200 for all", lambda: {it["code"] for it in pool.read_all()} == {200})

    if not CONTROL:
        log = (TOP / "old-m2.log").open("w")
        words = [FLEXGATE, "areas", TOP / "old-m2", "--machine", "m2"]
        old = subprocess.Popen(words, stdout=log, stderr=log)
        CLEANUP.callback(lambda: (old.kill(), old.wait()))
    time.sleep(15)
    warned = {it["trouble"] for it in pool.state_of()["areas"].values()}
    left = lambda: [it for it in pool.areas if follower.highest[it] == before[it]]
    for turn in range(4):
        if turn:
            pool.start("m1")
            pool.expect("m1", lambda: pool.is_settled("m1"))
            gather(pool)
        before = dict(follower.highest)
        time.sleep(1 + turn / 4)
        pool.stop("m1")
        if not until(lambda: not left(), 40):
            break

    def runs_on_old(area):
        file = TOP / "old-m2" / area / "state/status.json"
        return file.exists() and json.loads(file.read_text()).get("saved")

    states = {pool.state_of()["areas"][it]["state"] for it in left()}
    answers = {it["code"] for it in pool.read_all() if it["area"] in left()}
    return not left(), (
        f"40 s after m1 died, the stream has no successor for {left()}. The old machine offers summaries for "
        f"{list(filter(runs_on_old, pool.areas))}. The pool calls them {states}, and answers {answers}. "
        f"Its warnings before: {warned}"
    )


main(check)
