"""Fewer than half of the disks may be rolled back, and nothing acknowledged is lost.

A cluster grows from one replica to three. The founder's machine is then put back to a snapshot from before, keys too,
and is cut off from the others for a while. A Python client that has seen all three holds an area there.
With `--control` only `state` is put back.
"""

import shutil
import time

from harness import CLEANUP, CONTROL, TOP, Client, RegistryError, calls, main, records, say, until
from harness.study import Study


def check():
    x = Study(areas=1, replicas=1, spare=2, linked=True)
    x.gate()
    x.stop(1)
    shutil.copytree(x.folder(1), TOP / "snapshot")
    x.start(1)
    for n in 2, 3:
        x.configure_replica(n, range(1, n + 1))
        x.start(n)
        x.expect(
            f"replica {n}",
            lambda: not x.flexgate("admin", "add-replica", n, x.address(n), check=False).returncode,
        )
    x.members = [1, 2, 3]
    x.gate()
    tool = CLEANUP.enter_context(Client(x.only(1), 8))
    say(
        "the client sees cycle",
        tool.overview().cycle.number,
        "and",
        len(tool.call("Ping", calls.PingRequest(), calls.Health).voters),
        "voters",
    )

    x.stop(1)
    for name in ["state"] if CONTROL else ["state", "keys"]:
        shutil.rmtree(x.folder(1) / name)
        shutil.copytree(TOP / "snapshot" / name, x.folder(1) / name)
    x.links.cut([1], [2, 3])
    x.start(1)
    time.sleep(5)
    try:
        seen = tool.overview()
        hold = calls.SetStandingRequest(
            area="a001",
            standing=records.STANDING_HELD,
            note="people on the line",
            seen=seen.revision,
        )
        tool.call("SetStanding", hold, calls.Done)
    except RegistryError as error:
        return True, f"the client gets {error}"
    x.links.heal()
    x.members = [2, 3]
    is_held = until(lambda: x.view("a001").status.standing == records.STANDING_HELD, 15)
    return bool(is_held), (
        f"the same client then read cycle {seen.cycle.number}, and its hold was acknowledged; the cluster is in cycle {x.cycle().number},"
        f" where the area is {'held' if is_held else 'not held'}"
    )


main(check)
