"""An exchange with a link on every path between its processes, `real` areas, and others played by hand."""

import time

from .api import calls
from .fleet import Fleet
from .formats import PERIOD_S, rows
from .hand import enrol
from .registry import PlainRegistry
from .shims import slow_disk
from .waiting import expect


class Linked(Fleet, PlainRegistry):
    COMMAND_S, STOP_S = 90, 5

    def __init__(
        self,
        replicas=3,
        real=0,
        hands=0,
        periods=8,
        clock="",
        rows_wanted=200,
        spare=0,
        slow_disks=False,
    ):
        self.rows_wanted = rows_wanted
        super().__init__(
            form=["--periods", periods],
            replicas=replicas,
            spare=spare,
            linked=True,
            prepare=lambda _: self.slow_disk(self.ports if slow_disks else [], 0),
        )
        for n in self.ports.keys() - self.members:
            self.configure_replica(n, self.ports)
        self.generate(max(real, 2), "--mix=plain", with_ties=real > 0)
        self.real = self.areas = self.areas[:real]
        self.add_areas(lambda _: "threads = 1")
        self.hands = [f"h{n:02}" for n in range(hands)]
        for area in self.hands:
            enrol(self, area, 0.7, -0.1, most=20)
        buses = [it["bus"] for it in rows(self.fleet / "interfaces.csv")]
        lines = [f"{it},{buses[n % len(buses)]}\n" for n, it in enumerate(self.real + self.hands)]
        (self.fleet / "interfaces.csv").write_text("area,bus\n" + "".join(lines))
        for _ in range(2):
            self.add_scheduler(lambda _: f"threads = 1\n{clock}", has_forecast=False)

    def configure(self, name, head, identity=None, addresses=None):
        super().configure(name, head, identity, addresses or self.addresses(through=name))

    def configure_replica(self, n, peers, **options):
        super().configure_replica(n, [m for m in peers if m != n], **options)

    def forecast_rows(self, lines):
        return [lines[n % 96] for n in range(self.rows_wanted)]

    def feed_for(self, cycle_start):
        """Readings for every real area, with no call to the registry, which may be down."""
        at = int(max(time.time(), cycle_start - 2 * PERIOD_S))
        for area in self.real:
            self.meter(area, 2.1, at)
            self.charge(area, at)

    def slow_disk(self, replicas, sync_ms):
        for n in replicas:
            slow_disk(self, n, sync_ms)

    def ping(self, replica, timeout_s=0.5):
        return super().ping(replica, timeout_s)

    def is_healthy(self, replica):
        health = self.ping(replica)
        return health.serving and health.payloads_missing == 0

    def wait_healthy(self, replicas=None):
        self.expect(
            "the replicas to be healthy",
            lambda: all(map(self.is_healthy, replicas or self.members)),
        )

    def gate(self, patience_s=30):
        """Closes the gate, waits for the cycle to end, and returns its number."""
        cycle = self.cycle().number
        self.ask("Close", calls.CloseRequest(cycle=cycle))
        expect(f"cycle {cycle} to end", lambda: self.cycle().number > cycle, patience_s)
        return cycle
