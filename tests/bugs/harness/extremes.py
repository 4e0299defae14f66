"""A meshed grid with a clock, some ordinary areas and one odd one, all played through docs/api.md."""

import math
import random
import time

from harness import Stuck, calls, iso, records, unix, until
from harness.capped import lattice
from harness.encoding import doubles, signed, table, text, varint
from harness.hand import Hand
from harness.secure_exchange import NAME, Exchange

ODD = "odd"
# Bus 2 has every area. On their plans, the line to it is overloaded by about a fifth.
FULL_LINE = """function mpc = transmission
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.06 0.95; 2 1 30 3 0 0 1 1 0 110 1 1.06 0.95];
mpc.gen = [1 0 0 200 -200 1.02 100 1 400 0];
mpc.branch = [1 2 0.002 0.02 0 100 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 3 0.01 20 0];
"""


def box(p_low, p_high, q_low, q_high, more=0):
    zeros = [0] * more
    return [
        (1, 0, *zeros, p_high),
        (-1, 0, *zeros, -p_low),
        (0, 1, *zeros, q_high),
        (0, -1, *zeros, -q_low),
    ]


def period(
    facets=box(2, 14, -3, 3), plan=(10, 0), more=(), tolerance=None, miss=(0.3, 0.3, 0.1, 0.1, 0.1)
):
    return dict(facets=facets, plan=plan, more=more, tolerance=tolerance, miss=miss)


def summary(area, start, periods, links=()):
    """Each link is its terms, as (period, column, coefficient), and its most."""
    out = [
        b"FGSM\x05",
        random.randbytes(32),
        text(area),
        b"\x01",
        doubles(1.03, 1.04),
        varint(len(periods)),
    ]
    outer, packed = table(box(-400, 400, -400, 400), 3), {}
    for n, it in enumerate(periods):
        names = ["p_mw", "q_mvar", *it["more"]]
        if id(it) not in packed:
            packed[id(it)] = table(it["facets"], len(names) + 1)
        out += [
            signed(int(start) + 900 * n),
            doubles(*it["plan"]),
            varint(len(names)),
            *map(text, names),
        ]
        out += [
            packed[id(it)],
            outer,
            doubles(0),
            b"\0" if it["tolerance"] is None else b"\1" + doubles(it["tolerance"]),
        ]
    out.append(table([(len(terms), most) for terms, most in links], 2))
    out.append(table([term for terms, _ in links for term in terms], 3))
    out.append(table([it["miss"] for it in periods], 5))
    return b"".join(out)


class Extremes(Exchange):
    """Every area is enrolled for 20 MW and Mvar, either way.

    With `pocket`, the ordinary areas are behind one line, which their plans overload by a sixth, and which their sets can relieve.
    """

    def __init__(
        self,
        side=6,
        rating=90,
        areas=8,
        periods=96,
        deadline_s=30,
        secure=False,
        ramps=False,
        replicas=1,
        threads=2,
        case=None,
        pocket=False,
    ):
        clock = f"[clock]\ncycle_s = 3600\npublish_within_s = {deadline_s}\n" if deadline_s else ""
        super().__init__(periods=periods, replicas=replicas, clock=clock, threads=threads)
        self.deadline_s, self.others = deadline_s, [f"a{n:03}" for n in range(1, areas + 1)]
        draw = random.Random(2)
        self.buses = {
            it: 2 if case else draw.randrange(2, side * side + 1) for it in [ODD, *self.others]
        }
        for name in self.buses:
            self.issue(name, f"area:{name}")
            fallback = records.Fallback(
                base=records.Exchange(p_mw=10), metered_at=iso(int(time.time()))
            )
            self.ask(
                "Enrol",
                calls.EnrolRequest(
                    area=name, operator=f"op-{name}", terms=self.terms(), fallback=fallback
                ),
            )
            self.hands[name] = Hand(self, name).start()
        self.case = case or lattice(side, rating)[0]
        if pocket:
            far = side * side + 1
            self.buses |= dict.fromkeys(self.others, far)
            self.case = self.case.replace(
                "];\nmpc.gen =", f";\n{far} 1 0 0 0 0 1 1 0 220 1 1.08 0.92];\nmpc.gen ="
            )
            self.case = self.case.replace(
                "];\nmpc.gencost",
                f";\n1 {far} 0.003 0.02 0 {8.5 * areas} 0 0 0 0 1 -360 360];\nmpc.gencost",
            )
        files = {
            "transmission.m": self.case,
            "interfaces.csv": "area,bus\n" + "".join(f"{a},{b}\n" for a, b in self.buses.items()),
            "profiles.csv": self.profiles(
                load=[0.8 + 0.15 * math.sin(n / 15.3) for n in range(periods + 900)]
            ),
        }
        if secure:
            files["contingencies.csv"] = "contingency,element,row\n*,branch,*\n"
        if ramps:
            plants = range(1, len(range(0, side * side, 7)) + 1)
            files["units.csv"] = "generator,ramp_mw\n" + "".join(f"{n},30\n" for n in plants)
        self.begin(files)

    def terms(self, **changes):
        most = records.Range(low=-20, high=20)
        fields = dict(
            price_per_mwh=30,
            supply_voltage_pu=records.Range(low=0.9, high=1.1),
            interface_voltage_pu=records.Range(low=1.03, high=1.04),
            forecast_error=records.ForecastError(load=0.02, solar=0.05),
            limits=records.Limits(p_mw=most, q_mvar=most),
        )
        return records.Terms(**fields | changes)

    def submit(self, area, periods=None, links=(), **terms):
        hand = self.hands[area]
        cycle = hand.view().cycle
        periods = periods or period()
        periods = [periods] * cycle.periods if isinstance(periods, dict) else periods
        hand.version += 1
        payload = summary(area, unix(cycle.start), periods, links)
        submission = calls.Submission(
            version=hand.version, cycle=cycle.number, terms=self.terms(**terms), payload=payload
        )
        hand.client.call(
            "Submit", calls.SubmitRequest(stamp=hand.stamp(), submission=submission), attempt_s=20
        )

    def play_gate(self, patience_s=None):
        """The others submit, and the gate closes. Returns how the cycle ended, its seconds, and schedule.json."""
        for name in self.others:
            self.submit(name)
        cycle, began = self.cycle().number, time.monotonic()
        self.ask("Close", calls.CloseRequest(cycle=cycle))
        ended = None
        while not ended and time.monotonic() < began + (patience_s or self.deadline_s + 20):
            ended = until(lambda: self.ended(cycle), 10)
            for hand in self.hands.values():
                hand.view()
        took = time.monotonic() - began
        if not ended or not ended.HasField("schedule"):
            return None, took, None
        if not (files := self.outputs(NAME, cycle)):
            raise Stuck("the scheduler wrote no outputs")
        return ended.schedule, took, files


def figures(schedule, took, files):
    costs, unsecured = files["costs"], len((files.get("security") or {}).get("unsecured", []))
    return (
        f"published after {took:.1f} s, with {schedule.on_fallback} on fallback, an overload of {costs['overload_mw']:.2f} MVA,"
        f" {unsecured} contingencies not secured, and savings of {costs['cost_on_plan'] - costs['cost']:.0f}"
    )
