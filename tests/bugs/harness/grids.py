"""Replicas and one scheduler, with transmission cases made of rows."""

from harness import PERIOD_S, Stuck, iso, until
from harness.fleet import after_next
from harness.registry import Registry


def bus(number, p_mw=0, q_mvar=0, kind=1):
    return [number, kind, p_mw, q_mvar, 0, 0, 1, 1, 0, 220, 1, 1.06, 0.95]


def generator(at, most_mw, mvar):
    return [at, 0, 0, mvar, -mvar, 1.02, 100, 1, most_mw, 0]


def branch(one, other, reactance, mva):
    return [one, other, reactance / 10, reactance, 0, mva, 0, 0, 0, 0, 1, -360, 360]


def case(buses, generators, branches, prices):
    tables = dict(
        bus=buses,
        gen=generators,
        branch=branches,
        gencost=[[2, 0, 0, 3, 0.0001, it, 0] for it in prices],
    )
    text = "function mpc = transmission\nmpc.version = '2';\nmpc.baseMVA = 100;\n"
    for name, rows in tables.items():
        text += (
            f"mpc.{name} = [\n"
            + "".join(" ".join(f"{it:.10g}" for it in row) + ";\n" for row in rows)
            + "];\n"
        )
    return text


def tree(count, load_mw=2000, circuits=2):
    """Each bus feeds eight more. Bus 1 has a cheap generator and a dear one."""
    each = load_mw / (count - 1)
    buses = [
        bus(1, kind=3),
        *(bus(n, each * (0.5 + n % 11 / 10), each / 4) for n in range(2, count + 1)),
    ]
    branches = [
        branch((n + 6) // 8, n, 0.01, 2000) for n in range(2, count + 1) for _ in range(circuits)
    ]
    return case(buses, [generator(1, 3 * load_mw, 2 * load_mw)] * 2, branches, [20, 80])


class Exchange(Registry):
    CLIENT_S = 20

    def __init__(self):
        self.first = after_next()
        super().__init__(["--start", iso(self.first)])
        head = 'folder = "input"\nstate = "state"\noutputs = "outputs"\n'
        self.configure("scheduler", head + self.listeners("scheduler"), "scheduler:s")

    def profiles(self, load):
        return "time,load\n" + "".join(
            f"{iso(self.first + PERIOD_S * n)},{load(n):.6f}\n" for n in range(110)
        )

    def begin(self, files):
        for name, text in ({"interfaces.csv": "area,bus\n"} | files).items():
            self.deliver("scheduler", name, text)
        self.start("scheduler")
        self.expect("the inputs", lambda: files.keys() <= self.admin.inputs().keys())

    def schedule(self, patience_s=200):
        cycle = self.close()
        if not (
            until(lambda: self.ended(cycle), patience_s, 0.2)
            and (files := self.outputs("scheduler", cycle, 60))
        ):
            raise Stuck(f"cycle {cycle} has no outputs")
        return files
