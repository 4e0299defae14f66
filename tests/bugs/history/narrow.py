"""Puts chosen processes behind real, narrow links: each a veth pair with the kernel's `tbf` on it, and no proxy.

Import it before `lib`. The script then runs again in a network namespace of its own, so that nothing else on the
machine is touched. It needs `unshare`, `nsenter`, `ip` and `tc`, and the right to make a network namespace.
"""

import os
import subprocess
import sys

if not os.environ.get("NARROW_INSIDE"):
    if subprocess.run("unshare -n sh -c 'ip -V && tc -V' >/dev/null", shell=True).returncode:
        print("no verdict: a network namespace could not be made")
        sys.exit(2)
    os.execvpe(
        "unshare",
        ["unshare", "-n", sys.executable, "-B", *sys.argv],
        os.environ | {"NARROW_INSIDE": "1"},
    )
subprocess.run("ip link set lo up", shell=True, check=True)

from lib import *


class Narrow(Cluster):
    def __init__(self, top, cleanup, **options):
        self.sites, self.count = {}, 0
        super().__init__(top, cleanup, **options)

    def configure_replica(self, n, others):
        peers = ", ".join(
            f'{{ id = {m}, address = "{self.address(m)}" }}' for m in others if m != n
        )
        (self.top / self.name(n) / "config.toml").write_text(
            f'id = {n}\nlisten = "0.0.0.0:{self.ports[n]}"\nstate = "state"\nidentity = "keys"\nreplicas = [{peers}]\n'
        )

    def start_far(self, name, mbit, replicas):
        """Starts it at a site of its own, whose link has this rate each way, and a queue of 30 ms that all its connections share."""
        site = subprocess.Popen(
            ["unshare", "-n", "sh", "-c", "echo; exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self.cleanup.callback(lambda: (site.kill(), site.wait()))
        site.stdout.readline()
        n = self.sites[name] = self.count = self.count + 1
        enter = ["nsenter", "-t", str(site.pid), "-n"]
        rule = f"root tbf rate {int(mbit * 1000)}kbit burst {max(3200, int(mbit * 500))} limit {max(6000, int(mbit * 3750))}"
        end = lambda link, host: (
            f"ip addr add 10.9.{n}.{host}/24 dev {link}; ip link set {link} gso_max_segs 1 up; tc qdisc add dev {link} {rule}"
        )
        near = f"ip link add name near{n} type veth peer name far netns {site.pid}; " + end(
            f"near{n}", 1
        )
        for command in (["sh", "-ec", near], [*enter, "sh", "-ec", end("far", 2)]):
            if subprocess.run(command).returncode:
                raise Stuck(f"`{command[-1]}` failed")
        config = self.top / name / "config.toml"
        at = json.dumps([f"10.9.{n}.1:{self.ports[it]}" for it in replicas])
        config.write_text(
            config.read_text().split("[registry]")[0]
            + f'[registry]\nreplicas = {at}\nidentity = "keys"\n'
        )
        role = "scheduler" if name.startswith("scheduler") else "area"
        with (self.top / name / "log").open("a") as log:
            self.running[name] = subprocess.Popen(
                [*enter, FLEXGATE, role, "--config", "config.toml"],
                cwd=self.top / name,
                stdout=log,
                stderr=log,
            )

    def carried_mb(self, name):
        """What has crossed its link so far, both ways."""
        shown = subprocess.run(
            ["ip", "-s", "-j", "link", "show", f"near{self.sites[name]}"], capture_output=True
        ).stdout
        link = json.loads(shown)[0]["stats64"]
        return (link["rx"]["bytes"] + link["tx"]["bytes"]) / 1e6
