"""An exchange whose replicas' links are shaped by the kernel, on the loopback of a network of its own.

It needs `unshare`, `ip` and `tc`.
"""

import subprocess

from .linked import Linked
from .narrow import enter_own_network
from .script import Stuck


def shell(*lines):
    if subprocess.run(["sh", "-ec", ";".join(lines)]).returncode:
        raise Stuck("the links could not be shaped")


class Shaped(Linked):
    """Make it first of all: the script starts again there.

    Replica a calls replica b at 127.0.a.b, so that each one's packets can be told apart.
    """

    def __init__(self, packets_a_send, **options):
        enter_own_network()
        shell(f"ip link set lo mtu 1500 gso_max_segs {packets_a_send}")
        super().__init__(**options)

    def address(self, replica, through=None):
        host = f"127.0.{through}.{replica}" if isinstance(through, int) else "127.0.0.1"
        return f"{host}:{self.ports[replica]}"

    def configure_replica(self, n, peers):
        super().configure_replica(n, peers, host="0.0.0.0")

    def shape(self, rate, queue_bytes, links):
        """Each link is a list of matches for the packets that share it."""
        shell("tc qdisc add dev lo root handle 1: htb")
        for n, matches in enumerate(links, 1):
            steer = "tc filter add dev lo parent 1: protocol ip u32 match ip {} flowid 1:{}"
            shell(
                f"tc class add dev lo parent 1: classid 1:{n} htb rate {rate} quantum 1500",
                f"tc qdisc add dev lo parent 1:{n} bfifo limit {queue_bytes}",
                *(steer.format(it, n) for it in matches),
            )

    def unshape(self):
        shell("tc qdisc del dev lo root")

    def nudge_forecasts(self):
        """Gives each real area a new forecast, with 1% less in its first profile."""

        def scaled(at, first, *rest):
            return ",".join([at, f"{float(first) * 0.99:.6f}", *rest])

        for area in self.real:
            header, *lines = self.held(area, "profiles.csv").splitlines()
            lines = [scaled(*it.split(",")) for it in lines]
            self.deliver(area, "profiles.csv", "\n".join([header, *lines, ""]))
