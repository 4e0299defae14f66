"""A machine that returns on an old disk brings back an area's old `config.toml`, and a move then strands the area.

A tie is added to a001 as the manual says: stop, edit both configs, start. The standby's machine returns on a disk
from before that, and counts as an up-to-date standby. The area is moved to it. It must keep its outputs, or the
move must be refused. The control's backup is from after the edit.
"""

import shutil
import subprocess
import time

from harness import CONTROL, TOP, main, rows, until
from harness.pooled import homes, running

AREA = "a001"


def check():
    pool, follower = running(machines=4)
    active, standby, others = homes(pool, AREA)
    ends = {it["area"]: it for it in rows(pool.fleet / "ties.csv") if it["tie"] == "t001"}
    back_up = lambda: subprocess.run(["cp", "-a", TOP / standby, TOP / "backup"], check=False)
    if not CONTROL:
        back_up()
    pool.pool("m1", "stop", *ends)
    for area, end in ends.items():
        for config in TOP.glob(f"m?/{area}/config.toml"):
            line = f'ties = [{{ tie = "t001", branch = {end["branch"]} }}]\n'
            config.write_text(line + config.read_text())
    pool.pool("m1", "start", *ends)
    pool.settle()
    feeder, neighbour = sorted(ends, key=lambda it: ends[it]["closed"] != "1")
    pool.flexgate("admin", "add-tie", "t001", "--feeder", feeder, "--neighbour", neighbour)
    time.sleep(3)
    pool.read_all()
    pool.cycle_passes()
    pool.pool("m1", "move", AREA, active, "--standby", standby)
    if CONTROL:
        back_up()

    pool.stop(standby)
    time.sleep(1)
    shutil.rmtree(TOP / standby)
    (TOP / "backup").rename(TOP / standby)
    pool.start(standby)
    time.sleep(20)
    own = lambda: pool.state_of(active)["areas"][AREA]
    before = own()
    move = ["--patience=30", "move", AREA, standby, "--standby", others[0]]
    done = pool.pool(active, *move, check=False)
    time.sleep(8)
    holds = until(lambda: follower.rows[AREA] and own()["has_summary"], 15)
    configs = {it.parts[-3]: "t001" in it.read_text() for it in TOP.glob(f"m?/{AREA}/config.toml")}
    return bool(holds), (
        f"before the move, has_standby was {before['has_standby']} and the trouble {before['trouble']!r}. "
        f"The move exits {done.returncode}. The area has {len(follower.rows[AREA])} rows, and says "
        f"{(own()['trouble'] or '')[:100]!r}. The configs that have the tie: {configs}"
    )


main(check)
