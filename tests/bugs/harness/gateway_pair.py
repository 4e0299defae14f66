"""Two machines, `a` and `b`, that run the area `t` by `flexgate areas --peer`, each with a gateway.

All that passes between the machines goes through links that can be cut.
"""

import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from functools import partial

from harness.documents import held
from harness.processes import free_port
from harness.room import Gateway, Room
from harness.script import CLEANUP, FLEXGATE, TOP

OTHER = {"a": "b", "b": "a"}


class Pair(Room):
    def __init__(self, points, settings=""):
        super().__init__()
        self.machines, self.gateways, self.scada = {}, {}, self.source()
        self.doors = {it: free_port() for it in OTHER}
        CLEANUP.callback(lambda: self.halt(*self.machines))
        for it in OTHER:
            shutil.copytree(TOP / "t", TOP / it / "t")
        shutil.rmtree(TOP / "b/t/input")
        (TOP / "b/t/input").mkdir()
        for it in OTHER:
            self.boot(it)
            for file in "area.toml", "network.m", "devices.csv", "profiles.csv":
                self.expect("the inputs", partial(held, TOP / it / "t/input", file))
            own = f'peers = ["{self.peer(it)}"]\n{settings}'
            self.gateways[it] = Gateway(self, f"gateway-{it}", it, "t", self.scada, points, own)
            self.wait_for_summaries()
        self.a, self.b = self.gateways.values()

    def peer(self, of):
        return self.links.address(of, OTHER[of], self.doors[OTHER[of]])

    def boot(self, machine):
        listen = f"127.0.0.1:{self.doors[machine]}"
        command = [FLEXGATE, "areas", machine, "--peer", self.peer(machine), "--listen", listen]
        with (TOP / f"{machine}.log").open("a") as log:
            self.machines[machine] = subprocess.Popen(
                command, cwd=TOP, stdout=log, stderr=log, start_new_session=True
            )

    def halt(self, *machines):
        for process in [self.machines.pop(it) for it in machines]:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        time.sleep(0.2)
