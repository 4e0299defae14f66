"""The API may stand behind a TLS proxy, and its stream gives every change. Wrong rows are withdrawn within 3 s.

nginx collects an answer in buffers of 4 KiB unless the answer says `X-Accel-Buffering: no`, and `GET /events` doesn't.
Two readers follow an area's stream, one directly and one through the proxy. Both batteries then go out of service.
The proxy is the nginx that `NGINX_PROGRAM` names, with only `proxy_pass` and HTTP/1.0 upstream, which was the default in 1.25.
Without that variable it is a stand-in with the same rule. With `--control` its buffering is off.
"""

import json
import os
import socket
import subprocess
import threading
import time
from contextlib import suppress

from harness import CONTROL, main, say, until
from harness.one_area import Site
from harness.plant import battery
from harness.processes import free_port
from harness.script import CLEANUP, TOP

BUFFER = 4096


def nginx(port, upstream):
    paths = "".join(
        f"{it}_temp_path {TOP}/{it};" for it in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    )
    rules = "proxy_http_version 1.0;" + "proxy_buffering off;" * CONTROL
    (TOP / "nginx.conf").write_text(
        "user root root;" * (os.geteuid() == 0)
        + f"daemon off; master_process off; pid {TOP}/pid; events {{}} http {{ access_log off; {paths}"
        + f"server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://127.0.0.1:{upstream}; {rules} }} }} }}"
    )
    words = [os.environ["NGINX_PROGRAM"], "-e", TOP / "nginx.log", "-c", TOP / "nginx.conf"]
    CLEANUP.callback(subprocess.Popen(words).kill)


def stand_in(port, upstream):
    def serve():
        client = server.accept()[0]
        source = socket.create_connection(("127.0.0.1", upstream))
        source.sendall(client.recv(65536))
        held, buffers = b"", None
        with suppress(OSError):
            while piece := source.recv(65536):
                if buffers is None:
                    buffers = not CONTROL and b"x-accel-buffering: no" not in piece.lower()
                held += piece
                full = len(held) // BUFFER * BUFFER if buffers else len(held)
                client.sendall(held[:full])
                held = held[full:]

    server = socket.create_server(("127.0.0.1", port))
    threading.Thread(target=serve, daemon=True).start()


class Reader:
    def __init__(self, port, token):
        self.bytes, self.link = b"", socket.create_connection(("127.0.0.1", port))
        self.link.sendall(
            f"GET /events HTTP/1.0\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
        )
        threading.Thread(target=self.run, daemon=True).start()

    def run(self):
        with suppress(OSError):
            while piece := self.link.recv(65536):
                self.bytes += piece

    def events(self):
        whole = self.bytes.decode().partition("\r\n\r\n")[2].split("\n\n")[:-1]
        return [it.split("\n", 1) for it in whole if it.startswith("event:")]

    def outputs(self):
        """The first period's outputs in the newest schedule."""
        found = [data for kind, data in self.events() if kind.endswith("schedule")]
        text = "".join(it.removeprefix("data:") for it in found[-1].splitlines()) if found else "{}"
        return (json.loads(text).get("outputs") or [None])[0]


def check():
    x = Site([battery("near", 1.2, 4, 3), battery("far", 1.2, 4, 3)], {0: 3.0})
    port = free_port()
    (nginx if "NGINX_PROGRAM" in os.environ else stand_in)(port, x.api["area"])
    time.sleep(1)
    direct, proxied = (Reader(it, x.token("area")) for it in (x.api["area"], port))
    late = []

    def compare(step):
        sent = direct.events()
        time.sleep(4)
        line = f"{step}: the proxy has passed on {len(proxied.events())} of {len(sent)} events."
        say(line, "The outputs are", direct.outputs(), "and its reader has", proxied.outputs())
        # Each stream skips states that are replaced at once, so only the last of each kind is due.
        due, has = dict(sent), dict(proxied.events())
        is_old = lambda kind: kind not in has or [kind, has[kind]] in sent
        newest = dict(direct.events())
        lags = any(has.get(it) not in (due[it], newest[it]) and is_old(it) for it in due)
        if lags or not until(lambda: dict(direct.events()) == dict(proxied.events()), 10):
            late.append(step)

    x.pass_gate(0)
    x.go_to(0, 1)
    compare("after the gate")
    say(*x.put("area", "outages@500.csv", "id\nnear\nfar\n", 20))
    time.sleep(3)
    compare("after the withdrawal")
    is_stale = proxied.outputs() and not direct.outputs()
    line = f"events were over 4 s late {late}"
    return not late, line + ", and the reader still follows the withdrawn outputs" * bool(is_stale)


main(check)
