"""A gateway on a host of its own has only the pool's two files. It must follow an area that is moved to machines
which it never had, with no gap, and again after that machine is lost. It must bring the area its readings there.
"""

import os
import shutil
import signal
import subprocess
import threading
import time

from harness import CLEANUP, FLEXGATE, TOP, free_port, main
from harness.room import BREAKER, Gateway, Room

MACHINES = "a", "b", "c"


def start(machine):
    with (TOP / f"{machine}.log").open("a") as log:
        command = [FLEXGATE, "areas", machine, "--machine", machine]
        return subprocess.Popen(command, cwd=TOP, stderr=log, start_new_session=True)


def end(process):
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def check():
    room = Room()
    source = room.source()
    room.flexgate(
        "pool", "init", "--folder=far", *(f"{it}=127.0.0.1:{free_port()}" for it in MACHINES)
    )
    for it in MACHINES:
        shutil.copytree(TOP / "far", TOP / it)
    shutil.move(TOP / "t", TOP / "a")
    machines = {it: start(it) for it in MACHINES}
    for it in machines.values():
        CLEANUP.callback(end, it)
    status = lambda: room.flexgate("pool", "status", "--folder=a", check=False).stdout
    room.expect("a standby", lambda: "with a standby: 1" in status())
    gateway = Gateway(room, "gateway", "far", "t", source, BREAKER)
    room.run_first_period(gateway)

    gaps, moving = [], threading.Event()

    def watch():
        while not moving.wait(0.01):
            gaps.extend([time.monotonic()] * (gateway.given() is None))

    threading.Thread(target=watch, daemon=True).start()
    room.flexgate("pool", "move", "t", "c", "--standby=b", "--folder=a")
    room.flexgate("pool", "move", "t", "b", "--standby=c", "--folder=a")
    moving.set()
    incarnation = gateway.shown("incarnation")
    end(machines["b"])
    room.expect("the standby", lambda: (gateway.shown("incarnation") or 0) > incarnation)
    source.set(10, False)
    room.expect("outputs for the open breaker", lambda: (gateway.given() or 0).real > 0.5)
    gap_s = gaps[-1] - gaps[0] if gaps else 0
    return not gaps, f"over two moves, outputs were invalid {len(gaps)} times in {gap_s:.2f} s"


main(check)
