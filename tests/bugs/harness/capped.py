"""Three replicas and two schedulers on a grid of three buses, under a cap on memory, and summaries made by hand."""

import random
import resource

from harness import calls, iso, unix, until
from harness.encoding import doubles, signed, table, text, varint
from harness.fleet import after_next
from harness.hand import Hand, enrol
from harness.registry import PlainRegistry

CASE = """function mpc = transmission
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [
1 3 0 0 0 0 1 1 0 110 1 1.06 0.95;
2 1 90 5 0 0 1 1 0 110 1 1.06 0.95;
3 2 10 2 0 0 1 1 0 110 1 1.06 0.95];
mpc.gen = [1 0 0 100 -100 1.02 100 1 200 0; 3 0 0 100 -100 1.02 100 1 200 0];
mpc.branch = [
1 2 0.005 0.02 0 70 0 120 0 0 1 -360 360;
1 3 0.005 0.02 0 70 0 120 0 0 1 -360 360;
2 3 0.005 0.02 0 70 0 120 0 0 1 -360 360];
mpc.gencost = [2 0 0 3 0.01 40 0; 2 0 0 3 0.01 90 0];
"""
BOX = [(1, 0, 2), (-1, 0, 0), (0, 1, 1), (0, -1, 1)]


def period(facets=BOX, plan=(1, 0), more=(), outer=BOX, error=0, tolerance=None):
    names = ["p_mw", "q_mvar", *more]
    out = doubles(*plan) + varint(len(names)) + b"".join(map(text, names))
    out += table(facets, len(names) + 1) + table(outer, 3) + doubles(error)
    return out + (b"\0" if tolerance is None else b"\1" + doubles(tolerance))


def summary(area, start, periods, links=()):
    """Each link is its terms, as (period, column, coefficient), and its most."""
    out = [b"FGSM\x03", random.randbytes(32), text(area), b"\x01", doubles(1.03, 1.04)]
    out.append(varint(len(periods)))
    out += [signed(int(start) + 900 * n) + it for n, it in enumerate(periods)]
    out.append(table([(len(terms), most) for terms, most in links], 2))
    out.append(table([term for terms, _ in links for term in terms], 3))
    return b"".join(out)


class Capped(PlainRegistry):
    MEMORY = 4 << 30

    def __init__(
        self, periods=4, schedulers=2, clock="", replicas=3, case=CASE, areas=2, threads=2
    ):
        super().__init__(["--start", iso(after_next()), "--periods", periods], replicas=replicas)
        names = [f"a{n:03}" for n in range(1, areas + 1)]
        for name in names:
            enrol(self, name, 1, 0, most=20)
        self.hands = [Hand(self, name).start() for name in names]
        self.schedulers = [f"scheduler-{n + 1}" for n in range(schedulers)]
        for name in self.schedulers:
            head = f'folder = "input"\nstate = "state"\noutputs = "outputs"\nthreads = {threads}\n'
            self.configure(name, head + self.listeners(name) + clock, f"scheduler:{name}")
            self.deliver(name, "transmission.m", case)
            self.deliver(
                name, "interfaces.csv", "area,bus\n" + "".join(f"{it},2\n" for it in names)
            )
        self.start(*self.schedulers)
        for name in self.schedulers:
            self.expect(
                "the inputs", lambda: self.ask("ReadInputs", calls.ReadInputsRequest()).version
            )
            self.expect(name, lambda: self.health(name)[0])

    def launch(self, who, **options):
        cap = lambda: resource.setrlimit(resource.RLIMIT_AS, (self.MEMORY, self.MEMORY))
        super().launch(who, preexec_fn=cap, **options)

    def submit(self, hand, periods=None, links=(), edit=None):
        view = hand.view()
        request = hand.submission(view)
        periods = periods or [period()] * view.cycle.periods
        request.submission.payload = summary(hand.area, unix(view.cycle.start), periods, links)
        if edit:
            edit(request.submission)
        hand.client.call("Submit", request)
        return len(request.submission.payload)

    def try_gate(self, patience_s):
        """Closes the gate. Returns the cycle's number, and how it ended, or None if it hasn't."""
        cycle = self.cycle().number
        self.ask("Close", calls.CloseRequest(cycle=cycle))
        return cycle, until(lambda: self.ended(cycle), patience_s, 0.02)

    def dead(self):
        return {who: it.returncode for who, it in self.running.items() if it.poll() is not None}

    def peak_mb(self, who, field="VmHWM"):
        with open(f"/proc/{self.running[who].pid}/status") as lines:
            return next((int(it.split()[1]) // 1024 for it in lines if it.startswith(field)), 0)

    def cpu_s(self, who):
        with open(f"/proc/{self.running[who].pid}/stat") as stat:
            return sum(map(int, stat.read().split()[13:15])) / 100


def lattice(side, rating):
    """A meshed grid with loads of 5 to 25 MW, and a plant at every seventh bus. Also its count of branches."""
    draw, buses = random.Random(1), range(1, side * side + 1)
    plants = buses[::7]
    kind = lambda bus: 3 if bus == 1 else 2 if bus in plants else 1
    east = lambda bus: [bus + 1] if bus % side else []
    south = lambda bus: [bus + side] if bus + side in buses and bus % 2 else []
    ends = [(bus, far) for bus in buses for far in east(bus) + south(bus)]
    tables = {
        "bus": [
            f"{it} {kind(it)} {draw.uniform(5, 25):.1f} 3 0 0 1 1 0 220 1 1.08 0.92" for it in buses
        ],
        "gen": [f"{it} 0 0 200 -200 1.02 100 1 250 0" for it in plants],
        "branch": [f"{a} {b} 0.003 0.02 0.01 {rating} 0 0 0 0 1 -360 360" for a, b in ends],
        "gencost": [f"2 0 0 3 0.01 {draw.uniform(20, 60):.1f} 0" for _ in plants],
    }
    body = "".join(f"mpc.{name} = [\n" + ";\n".join(rows) + "];\n" for name, rows in tables.items())
    return "function mpc = transmission\nmpc.version = '2';\nmpc.baseMVA = 100;\n" + body, len(ends)
