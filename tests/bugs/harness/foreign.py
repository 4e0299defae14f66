"""Small grids in other programs' formats, the manual's route from them, and a scheduler to give them to.

It needs tools/convert/requirements.txt.
"""

import subprocess
import sys

import pypowsybl

from harness import PERIOD_S, TOP, Stuck, iso, rows, say, unix
from harness.hand import enrol
from harness.registry import Registry
from harness.script import ROOT
from harness.transmission import parse


class Refused(Exception):
    """The converter wouldn't write a case."""


def convert(source, price, out="transmission.m"):
    """As docs/scheduler.md says. `price` gives a price for a row of costs.csv. Returns the case's text."""
    command = [sys.executable, ROOT / "tools/convert/to_matpower.py", source.name, out]
    run = lambda: subprocess.run(command, cwd=source.parent, capture_output=True, text=True)
    costs = source.parent / "costs.csv"
    if not costs.exists():
        first = run()
        if not costs.exists():
            raise Refused(first.stderr.strip().splitlines()[-1])
        head = costs.read_text().splitlines()[0]
        lines = [",".join((it | {"price_per_mwh": str(price(it))}).values()) for it in rows(costs)]
        costs.write_text("\n".join([head, *lines]) + "\n")
    done = run()
    say(done.stdout.strip())
    if done.returncode:
        raise Refused(done.stderr.strip().splitlines()[-1])
    return (source.parent / out).read_text()


def raw(
    buses,
    loads=(),
    generators=(),
    branches=(),
    transformers=(),
    shunts=(),
    dc=(),
    switched=(),
    vsc=(),
    base=100,
):
    """A version 33 RAW file. A bus is (number, kV, type), and may have its normal limits after that."""
    sections = [
        [f"{n},'B{n}',{kv},{kind},1,1,1,1.0,0.0,{','.join(map(str, 2 * (band or [1.1, 0.9])))}" for n, kv, kind, *band in buses],
        [it if isinstance(it, str) else "{},'1',1,1,1,{},{},0,0,0,0,1,1,0".format(*it) for it in loads],
        shunts,
        [it if isinstance(it, str) else "{},'1',{},0,300,-300,1.02,0,500,0,0.2,0,0,1,1,100,{},0,1,1".format(*it) for it in generators],
        [it if isinstance(it, str) else "{},{},'{}',{},{},0,{},{},{},0,0,0,0,{},1,10,1,1".format(*it) for it in branches],
        transformers, [], dc, vsc, [], [], [], [], [], [], [], switched, [], [],
    ]  # fmt: skip
    body = "".join("".join(f"{row}\n" for row in it) + "0 /\n" for it in sections)
    return f"0,{base},33,0,1,50 /\nA small grid\n\n{body}Q\n"


class Builder:
    """A PowSyBl network in one substation, with one bus on each voltage level."""

    def __init__(self, **levels):
        self.net = net = pypowsybl.network.create_empty("grid")
        net.create_substations(id="s")
        for name, kv in levels.items():
            net.create_voltage_levels(
                id=f"v{name}", substation_id="s", topology_kind="BUS_BREAKER", nominal_v=kv,
                low_voltage_limit=0.95 * kv, high_voltage_limit=1.05 * kv,
            )  # fmt: skip
            net.create_buses(id=name, voltage_level_id=f"v{name}")
        self.kv = levels

    def at(self, bus):
        return {"voltage_level_id": f"v{bus}", "bus_id": bus}

    def between(self, a, b):
        return {
            "voltage_level1_id": f"v{a}",
            "bus1_id": a,
            "voltage_level2_id": f"v{b}",
            "bus2_id": b,
        }

    def generator(self, name, bus, now, most, least=0, q=300, regulates=True):
        self.net.create_generators(
            id=name, **self.at(bus), min_p=least, max_p=most, target_p=now, target_q=0,
            target_v=self.kv[bus], voltage_regulator_on=regulates,
        )  # fmt: skip
        self.net.create_minmax_reactive_limits(id=name, min_q=-q, max_q=q)

    def load(self, name, bus, p, q=0):
        self.net.create_loads(id=name, **self.at(bus), p0=p, q0=q)

    def line(self, name, a, b, r=0.5, x=5):
        self.net.create_lines(id=name, **self.between(a, b), r=r, x=x, g1=0, b1=0, g2=0, b2=0)

    def transformer(self, name, a, b, r=0.1, x=5, **more):
        self.net.create_2_windings_transformers(
            id=name,
            **self.between(a, b),
            rated_u1=self.kv[a],
            rated_u2=self.kv[b],
            r=r,
            x=x,
            g=0,
            b=0,
            **more,
        )

    def limit(self, name, side, value, kind="CURRENT"):
        self.net.create_operational_limits(
            element_id=name,
            side=side,
            name="permanent",
            type=kind,
            value=value,
            acceptable_duration=-1,
        )

    def save(self, name, form="XIIDM"):
        file = TOP / name
        file.parent.mkdir(exist_ok=True)
        self.net.save(file, form)
        return file


def replay(source, outputs):
    """The source's own power flow, with each named generator at (MW, pu). Returns the solved network."""
    net = pypowsybl.network.load(source)
    for name, (p_mw, voltage_pu) in outputs.items():
        kv = net.get_voltage_levels().nominal_v[net.get_generators().voltage_level_id[name]]
        net.update_generators(id=name, target_p=p_mw, target_v=voltage_pu * kv)
    options = pypowsybl.loadflow.Parameters(distributed_slack=False, use_reactive_limits=False)
    if pypowsybl.loadflow.run_ac(net, options)[0].status.name != "CONVERGED":
        raise Stuck("the source's power flow did not converge")
    return net


class Exchange(Registry):
    """A replica, a scheduler, and the area `t`, which holds its exchange."""

    def __init__(self, files, area_mw=0.0):
        super().__init__(["--study", "--periods", 4], replicas=1)
        enrol(self, "t", area_mw, 0, most=None)
        head = f'folder = "input"\nstate = "state"\noutputs = "outputs"\nthreads = 1\n{self.listeners("scheduler")}'
        self.configure("scheduler", head, "scheduler:s")
        for name, text in files.items():
            self.deliver("scheduler", name, text)
        self.start("scheduler")
        self.expect(
            "the inputs to be in force",
            lambda: "transmission.m" in self.flexgate("inputs", check=False).stdout,
        )

    def send_file(self, name, text):
        return self.put("scheduler", name, text, 20)

    def send_profiles(self, **shares):
        start, cells = unix(self.cycle().start), ",".join(map(str, shares.values()))
        text = f"time,{','.join(shares)}\n" + "".join(
            f"{iso(start + n * PERIOD_S)},{cells}\n" for n in range(12)
        )
        if (answer := self.send_file("profiles.csv", text))[0] != 200:
            raise Stuck(f"the profiles got {answer}")

    def schedule(self):
        done = self.outputs("scheduler", self.gate())
        if not done:
            raise Stuck("the scheduler wrote no outputs")
        return done


def told(schedule, case, p_max):
    """The MW, pu and Mvar of the first period, for the generator that has this Pmax."""
    row = list(parse(case)["gen"][:, 8]).index(p_max)
    unit = schedule["generators"][row]
    bus = next(it for it in schedule["buses"] if it["bus"] == unit["bus"])
    return unit["p_mw"][0], bus["voltage_pu"][0], unit["q_mvar"][0]
