"""Puts chosen processes behind real, narrow links: each a veth pair with the kernel's `tbf` on it, and no proxy.

It needs `unshare`, `nsenter`, `ip` and `tc`, and the right to make a network namespace.
"""

import json
import os
import subprocess
import sys

from .linked import Linked
from .script import CLEANUP, FLEXGATE, Stuck


def enter_own_network():
    """Runs the script again in a network namespace of its own, so that nothing else on the machine is touched."""
    if not os.environ.get("NARROW_INSIDE"):
        if subprocess.run("unshare -n sh -c 'ip -V && tc -V' >/dev/null", shell=True).returncode:
            raise Stuck("a network namespace could not be made")
        CLEANUP.close()
        command = ["unshare", "-n", sys.executable, *sys.argv]
        os.execvpe("unshare", command, os.environ | {"NARROW_INSIDE": "1"})
    subprocess.run("ip link set lo up", shell=True, check=True)


class Narrow(Linked):
    """Make it first of all: the script starts again there."""

    def __init__(self, **options):
        enter_own_network()
        self.sites, self.count = {}, 0
        super().__init__(**options)

    def address(self, replica, through=None):
        return super().address(replica)

    def configure_replica(self, n, peers):
        super().configure_replica(n, peers, host="0.0.0.0")

    def start_far(self, name, mbit, replicas):
        """Starts it at a site of its own, whose link has this rate each way, and a queue of 30 ms that all its connections share."""
        site = subprocess.Popen(
            ["unshare", "-n", "sh", "-c", "echo; exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        CLEANUP.callback(lambda: (site.kill(), site.wait()))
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
        self.point(name, [f"10.9.{n}.1:{self.ports[it]}" for it in replicas])
        self.launch(name, program=[*enter, FLEXGATE])

    def carried_mb(self, name):
        """What has crossed its link so far, both ways."""
        shown = subprocess.run(
            ["ip", "-s", "-j", "link", "show", f"near{self.sites[name]}"], capture_output=True
        ).stdout
        link = json.loads(shown)[0]["stats64"]
        return (link["rx"]["bytes"] + link["tx"]["bytes"]) / 1e6
