"""Links between processes that can be cut, slowed or reset. `proxy.py` carries them."""

import json
import subprocess
import sys
import threading

from .script import CLEANUP, HERE


class Links:
    def __init__(self):
        self.process = subprocess.Popen(
            [sys.executable, "-I", HERE / "proxy.py"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        CLEANUP.callback(lambda: (self.process.kill(), self.process.wait()))
        self.ports, self.lock = {}, threading.Lock()

    def _ask(self, order):
        with self.lock:
            print(json.dumps(order), file=self.process.stdin, flush=True)
            return json.loads(self.process.stdout.readline())

    def address(self, source, target, port):
        if (source, target) not in self.ports:
            self.ports[source, target] = self._ask({"name": f"{source}>{target}", "port": port})
        return f"127.0.0.1:{self.ports[source, target]}"

    def set(self, pairs, **change):
        """Changes the connections that each (source, target) pair's source dials."""
        self._ask({"set": {f"{a}>{b}": change for a, b in pairs if (a, b) in self.ports}})

    def mute(self, senders, hearers):
        """Nothing that `senders` send reaches `hearers`, whoever dialled."""
        self.set([(a, b) for a in senders for b in hearers], out=False)
        self.set([(b, a) for a in senders for b in hearers], back=False)

    def cut(self, some, others):
        self.set([p for a in some for b in others for p in ((a, b), (b, a))], out=False, back=False)

    def heal(self, reset=False):
        self.set(list(self.ports), out=True, back=True, delay=0, rate=0, reset=reset)
