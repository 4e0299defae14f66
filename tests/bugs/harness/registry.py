"""Replicas on loopback, formed as docs/deployment.md says, and the administrator's calls to them."""

import json
from functools import cached_property

from .api import REPLIES, Caller, Client, Failed, calls, records
from .links import Links
from .processes import Processes, free_port
from .script import CLEANUP, TOP, Stuck
from .waiting import expect


class Registry(Processes):
    """`spare` replicas have ports, but aren't members. `linked` ones reach each other through `links`.

    `prepare(self)` runs just before the replicas start.
    """

    # How long a step may take, how long the project's client tries, and how long a `Caller` does.
    STEP_S, CLIENT_S, CALL_S, ATTEMPT_S = 40, 5, 20, 3

    def __init__(self, form, replicas=3, spare=0, linked=False, prepare=None):
        super().__init__()
        self.linked, self.members = linked, list(range(1, replicas + 1))
        self.ports = {n: free_port() for n in range(1, replicas + spare + 1)}
        self.metrics |= {n: free_port() for n in self.ports}
        self.flexgate("admin", "create-ca", "ca")
        self.issue("admin", "admin:northmark")
        self.direct = Caller(self, "admin")
        self.point_admin(self.members)
        for n in self.ports:
            self.issue(n, f"replica:{n}")
        for n in self.members:
            self.configure_replica(n, self.members)
        if prepare:
            prepare(self)
        self.start(*self.members)
        self.flexgate("admin", "form", *form)

    # Setting up.

    @cached_property
    def links(self):
        return Links()

    def address(self, replica, through=None):
        """With `through`, it is that of the link from that process."""
        if through is None:
            return f"127.0.0.1:{self.ports[replica]}"
        return self.links.address(through, replica, self.ports[replica])

    def addresses(self, replicas=None, through=None):
        return [self.address(n, through) for n in replicas or self.ports]

    def delayed(self, name, delay_s, replicas=None):
        """The replicas' addresses, behind links that hold each piece back that long each way."""
        addresses = self.addresses(replicas, name)
        self.links.set([(name, n) for n in replicas or self.ports], delay=delay_s)
        return addresses

    def registry_table(self, keys="keys", addresses=None):
        listed = json.dumps(addresses or self.addresses())
        return f'[registry]\nreplicas = {listed}\nidentity = "{keys}"\n'

    def issue(self, who, identity):
        self.folder(who).mkdir(exist_ok=True)
        self.flexgate("admin", "issue", identity, "--ca", "ca", "--keys", self.folder(who) / "keys")

    def configure(self, name, head, identity=None, addresses=None):
        if identity:
            self.issue(name, identity)
        (self.folder(name) / "config.toml").write_text(
            head + self.registry_table("keys", addresses)
        )

    def point(self, name, addresses):
        """Changes only the replicas in a service's config file."""
        head = (self.folder(name) / "config.toml").read_text().split("[registry]")[0]
        self.configure(name, head, addresses=addresses)

    def configure_replica(self, n, peers, host="127.0.0.1"):
        reach = lambda m: self.address(m, n if self.linked and m != n else None)
        listed = ", ".join(f'{{ id = {m}, address = "{reach(m)}" }}' for m in peers)
        (self.folder(n) / "config.toml").write_text(
            f'id = {n}\nlisten = "{host}:{self.ports[n]}"\nmetrics = "127.0.0.1:{self.metrics[n]}"\n'
            f'state = "{self.state(n)}"\nidentity = "keys"\nreplicas = [{listed}]\n'
        )

    def only(self, *replicas, file=None):
        """An administrator's config file that lists only these replicas."""
        file = TOP / (file or f"only-{'-'.join(map(str, replicas))}.toml")
        file.write_text(self.registry_table("admin/keys", self.addresses(replicas)))
        return file

    def point_admin(self, replicas):
        self.only(*replicas, file="flexgate.toml")
        self.admin = self.client()

    # Asking.

    def client(self):
        return CLEANUP.enter_context(Client(TOP / "flexgate.toml", self.CLIENT_S))

    def ask(self, method, request):
        return self.admin.call(method, request, REPLIES[method])

    def expect(self, what, look):
        return expect(what, look, self.STEP_S)

    def ping(self, replica, timeout_s=2):
        """Empty if the replica doesn't answer."""
        try:
            return self.direct.at(replica, "Ping", calls.PingRequest(), timeout_s)
        except Failed:
            return calls.Health()

    def leader(self):
        def look():
            healths = map(self.ping, self.members)
            return next((it.id for it in healths if it.serving and it.leader == it.id), None)

        return self.expect("a leader", look)

    def overview(self):
        return self.ask("WatchFleet", calls.WatchFleetRequest())

    def cycle(self):
        return self.overview().cycle

    def view(self, area):
        return self.ask("Watch", calls.WatchRequest(area=area))

    def has_summary(self, area):
        return self.view(area).status.basis.summary.quality == records.QUALITY_FULL

    def ended(self, cycle):
        span = calls.Span(first_cycle=cycle, last_cycle=cycle, limit=1)
        return next(iter(self.ask("ListCycles", calls.ListCyclesRequest(span=span)).items), None)

    def results(self, area):
        """The area's verifications, by cycle."""
        request = calls.ListReportsRequest(span=calls.Span(first_cycle=1, limit=1000), area=area)
        return {it.cycle: it.verification for it in self.ask("ListReports", request).items}

    def planned(self, name):
        """What an area that has yet to start draws in the second period of its forecast, or None if it has no summary."""
        if self.flexgate("summarize", f"{name}/input", "--out", "planned", check=False).returncode:
            return None
        return json.loads((TOP / "planned/summary.json").read_text())["periods"][1]["plan"]

    def close(self):
        cycle = self.cycle().number
        self.flexgate("admin", "close", cycle)
        return cycle

    def gate(self):
        """Closes the gate, waits for its schedule, and returns the cycle's number."""
        cycle = self.close()
        if not self.expect(f"cycle {cycle} to end", lambda: self.ended(cycle)).HasField("schedule"):
            raise Stuck(f"cycle {cycle} was skipped")
        return cycle


class PlainRegistry(Registry):
    """Its `admin` is a `Caller`, so that what it sees doesn't depend on the project's client."""

    STEP_S = 30

    def client(self):
        return self.direct

    def ask(self, method, request):
        return self.admin.call(method, request)
