"""Runs the program: its commands, and its services, each in a folder of its own under `TOP`.

A replica goes by its number, and any other service by its folder's name.
"""

import json
import os
import shutil
import signal
import socket
import subprocess
import urllib.error
import urllib.request
from contextlib import suppress

from .documents import Feed, held, rename_in, takes_documents
from .script import CLEANUP, FLEXGATE, TOP, Stuck, say
from .waiting import until

FEED = Feed()


def flexgate(*words, check=True, patience_s=120):
    command = [FLEXGATE, *map(str, words)]
    done = subprocess.run(command, cwd=TOP, capture_output=True, text=True, timeout=patience_s)
    if check and done.returncode:
        said = (done.stderr or done.stdout).strip()[-300:]
        raise Stuck(f"`flexgate {' '.join(command[1:3])}` said: {said}")
    return done


def free_port():
    """It stays bound, though not listening, so nobody else gets it while its process is down."""
    holder = CLEANUP.enter_context(socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return holder.getsockname()[1]


def http(port, path, token=None, body=None, patience_s=5):
    """The status and text of a GET, or of a PUT if there is a body. No answer has the status None."""
    request = urllib.request.Request(
        f"http://127.0.0.1:{port}{path}",
        body and body.encode(),
        {"Authorization": f"Bearer {token}"} if token else {},
        method="GET" if body is None else "PUT",
    )
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(request, timeout=patience_s) as reply:
            return reply.status, reply.read().decode().strip()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode().strip()
    except OSError as error:
        return None, str(error)


class Processes:
    COMMAND_S, STOP_S = 120, 15

    def __init__(self):
        self.running, self.environment = {}, {}
        self.api, self.metrics = {}, {}
        CLEANUP.callback(self.stop_all)

    def flexgate(self, *words, check=True):
        return flexgate(*words, check=check, patience_s=self.COMMAND_S)

    def run(self, *words):
        """Shows a command that may fail. Returns its exit status, and all that it printed."""
        done = self.flexgate(*words, check=False)
        said = (done.stdout + done.stderr).strip()
        say("$ flexgate", *words, f"\n  exit {done.returncode}: {said}")
        return done.returncode, said

    def start(self, *names):
        for who in names:
            self.launch(who)

    def launch(self, who, program=(), config="config.toml", **options):
        with (self.folder(who) / "log").open("a") as log:
            self.running[who] = subprocess.Popen(
                [*(program or [FLEXGATE]), self.role(who), "--config", config],
                cwd=self.folder(who),
                env=os.environ | self.environment.get(who, {}),
                stdout=log,
                stderr=log,
                **options,
            )

    def send(self, who, how):
        self.running[who].send_signal(how)

    def stop(self, *names, how=signal.SIGKILL):
        processes = [self.running.pop(who) for who in names if who in self.running]
        for process in processes:
            process.send_signal(how)
        for process in processes:
            with suppress(subprocess.TimeoutExpired):
                process.wait(self.STOP_S)
            process.kill()
            process.wait()

    def stop_all(self, how=signal.SIGKILL):
        self.stop(*self.running, how=how)

    def wipe(self, who):
        self.stop(who)
        shutil.rmtree(self.state(who), ignore_errors=True)

    # A service's files and ports.

    def role(self, who):
        if isinstance(who, int):
            return "registry"
        return next((it for it in ("scheduler", "console") if who.startswith(it)), "area")

    def folder(self, who):
        return TOP / (f"registry-{who}" if isinstance(who, int) else who)

    def state(self, who):
        return self.folder(who) / "state"

    def log(self, who):
        return (self.folder(who) / "log").read_text(errors="replace")

    def status(self, area):
        return json.loads((self.state(area) / "status.json").read_text())

    def outputs(self, name, cycle, patience_s=20):
        """A service's schedule.json, once it is of this cycle. None if it never is."""
        file = self.folder(name) / "outputs/schedule.json"
        return until(
            lambda: (it := json.loads(file.read_text()))["cycle"] == cycle and it, patience_s
        )

    def deliver(self, name, file, text, revision=None):
        """A plain file until the service first starts, and then a document. Returns the name that it got."""
        folder, process = self.folder(name) / "input", self.running.get(name)
        is_due = takes_documents(*process.args) if process else (folder / "kept").exists()
        if is_due or (revision and takes_documents()):
            return FEED.send(folder, file, text, revision)
        self.drop_plain(name, file, text)
        return file

    def drop_plain(self, name, file, text):
        rename_in(self.folder(name) / "input", file, text)

    def ack(self, name, document, patience_s=20):
        """The status and text of a document's answer. A 202 is returned only once the time is up."""
        file = self.folder(name) / "input" / f"{document}.ack"
        until(lambda: not file.read_text().startswith("202"), patience_s)
        code, _, text = file.read_text().partition(" ") if file.exists() else ("", "", "no answer")
        return int(code) if code else None, text.strip()

    def held(self, name, file):
        return held(self.folder(name) / "input", file)

    def listeners(self, name):
        """The lines of a config file that open a local API and a port for metrics."""
        api, metrics = self.api[name], self.metrics[name] = free_port(), free_port()
        return f'listen = "127.0.0.1:{api}"\nmetrics = "127.0.0.1:{metrics}"\n'

    def token(self, name):
        return (self.state(name) / "api-token").read_text().strip()

    def put(self, name, file, text, patience_s):
        return http(self.api[name], f"/inputs/{file}", self.token(name), text, patience_s)

    def health(self, who, patience_s=5):
        return http(self.metrics[who], "/health", patience_s=patience_s)
