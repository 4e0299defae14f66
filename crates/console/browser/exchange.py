"""An exchange whose processes nothing restarts."""

import json
import os
import re
import shutil
import socket
import subprocess
import time
from contextlib import ExitStack
from urllib.request import urlopen


class Exchange:
    def __init__(self, program, top, replicas):
        self.program, self.top, self.processes = program, top, {}
        self.held = ExitStack()
        self.metrics, self.spare, *self.addresses = [self.reserve() for _ in range(replicas + 2)]
        self.registry = f"[registry]\nreplicas = {self.addresses}\nidentity = 'keys'\n"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.processes.values():
            process.kill()
            process.communicate()
        self.held.close()

    def reserve(self):
        """It stays bound, though not listening, so nobody else gets it before its process."""
        holder = self.held.enter_context(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{holder.getsockname()[1]}"

    def run(self, line):
        command = [self.program, *line.split()]
        return subprocess.check_output(command, cwd=self.top, umask=0o022)

    def certify(self, identity, keys, days=365):
        self.run(f"admin request {identity} --keys {keys} --out request")
        self.run(f"admin sign {identity} request --ca ca --out signed --days {days}")
        self.run(f"admin accept signed --keys {keys}")

    def start(self, role, name, identity, config, **options):
        (self.top / name).mkdir(exist_ok=True)
        self.certify(identity, f"{name}/keys")
        (self.top / name / "config.toml").write_text(f"state = 'state'\n{config}")
        command = [self.program, role, "--config", "config.toml"]
        self.processes[name] = subprocess.Popen(command, cwd=self.top / name, **options)
        return self.processes[name]

    def status(self):
        return json.loads(self.run("status --json"))

    def gauge(self, name):
        with urlopen(f"http://{self.metrics}/metrics") as answer:
            return int(re.search(rf"\nflexgate_registry_{name} (\d+)", answer.read().decode())[1])

    def signal(self, number, *names):
        for name in names:
            self.processes[name].send_signal(number)

    def numbered(self):
        return enumerate(self.addresses, 1)

    def start_replica(self, number, members):
        peers = ", ".join(f"{{ id = {n}, address = '{at}' }}" for n, at in members.items())
        config = f"id = {number}\nlisten = '{members[number]}'\nidentity = 'keys'\n"
        config += f"replicas = [{peers}]\n"
        config += f"metrics = '{self.metrics}'\n" if number == 1 else ""
        self.start("registry", f"r{number}", f"replica:{number}", config, env=self.clock("offset"))

    def clock(self, name):
        """An environment whose clock is ahead by the seconds in this file."""
        return os.environ | {"FLEXGATE_CLOCK_OFFSET_FILE": str(self.top / name)}

    def found(self, start):
        """With one area, which is enrolled but never runs."""
        size = "--areas 2 --buses 40 --cycles 400"
        self.run(f"generate {size} --mix plain --out fleet --forecast-error 0.02,0.05")
        self.run("admin create-ca ca")
        self.certify("admin:a", "keys")
        (self.top / "flexgate.toml").write_text(self.registry)
        for n, _ in self.numbered():
            self.start_replica(n, dict(self.numbered()))
        self.run(f"admin form --start {start}")
        settings = self.top / "fleet/areas/a001/area.toml"
        text = re.sub("operator = .*", "operator = 'op'", settings.read_text())
        settings.write_text(text)
        # No transmission grid of that size can carry this.
        self.run("admin apply fleet/areas/a001 --base 90000,0 --p-mw 0,90000 --out a001")
        self.run("admin enrol a001 --operator op")

    def start_scheduler(self, name, clock):
        shutil.copytree(self.top / "fleet", self.top / name / "input")
        self.start(
            "scheduler", name, f"scheduler:{name}", f"folder = 'input'\n{clock}{self.registry}"
        )

    def start_console(self, config, name="console", identity="viewer:v"):
        # Its own clock is an hour fast.
        (self.top / "fast").write_text("3600")
        options = {"env": self.clock("fast"), "stdout": subprocess.PIPE, "text": True}
        config = f"listen = '127.0.0.1:0'\n{config}"
        console = self.start("console", name, identity, config, **options)
        self.url = console.stdout.readline().split()[1]


def deliver(folder, file, text):
    """Puts a document and its marker in a process's folder, numbered by the time."""
    stem, ending = file.split(".")
    name = f"{stem}@{time.time_ns()}.{ending}"
    (folder / name).write_text(text)
    (folder / f"{name}.ready").touch()


def eventually(holds):
    return any(holds() or time.sleep(0.2) for _ in range(900))
