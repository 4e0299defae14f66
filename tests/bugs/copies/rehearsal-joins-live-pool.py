"""A rehearsal of a restore is separate: nothing that is practised there reaches the live exchange.

A pool's machine is copied for a rehearsal, with its `pool.toml` and `pool.key`, and its areas are given
`rehearsal = true`. The operator practises a delivery at the copy's API, for an area that only other machines have.
With `--control` the copy has a key of its own.
"""

import shutil
import subprocess
import time

from harness import CONTROL, FLEXGATE, TOP, free_port, http, main, until
from harness.pooled import running
from harness.script import CLEANUP


def check():
    pool, _ = running(areas=2, buses="30-40")
    pool.pool("m1", "move", "a001", "m2", "--standby", "m3")
    pool.pool("m1", "move", "a002", "m1", "--standby", "m2")
    pool.settle()
    copy = TOP / "copy"
    shutil.copytree(TOP / "m1/a002/keys", copy / "a002/keys")
    (copy / "a002/input").mkdir()
    config = (TOP / "m1/a002/config.toml").read_text()
    config = config.replace("[registry]\n", "[registry]\nrehearsal = true\n")
    (copy / "a002/config.toml").write_text(config)
    if CONTROL:
        pool.pool("copy", "init", "m1=127.0.0.1:1")
    for name in ["pool.toml", "api-token"] + ["pool.key"] * (not CONTROL):
        shutil.copy(TOP / "m1" / name, copy)
    api = free_port()
    ports = [f"--listen=127.0.0.1:{free_port()}", f"--api=127.0.0.1:{api}"]
    with (TOP / "copy.log").open("w") as log:
        machine = subprocess.Popen([FLEXGATE, "areas", copy, "--machine=m1", *ports], stderr=log)
    CLEANUP.callback(machine.kill)
    pool.expect("the copy's API", lambda: http(api, "/status", pool.key)[0] == 200)
    time.sleep(3)
    answer = http(api, "/areas/a001/inputs/outages@7.csv", pool.key, "id\n", 30)
    leaked = until(lambda: list(TOP.glob("m?/a001/input/kept/7_*_outages.csv")), 3)
    return not leaked, f"the list got {answer}, and the live area has it: {bool(leaked)}"


main(check)
