"""An exchange whose areas are played through the API, with plans, boxes and misses of the script's choice."""

import random
import time

import numpy as np

from harness.aftermath import Grid
from harness.api import calls, records
from harness.encoding import doubles, signed, table, text, varint
from harness.formats import PERIOD_S, iso, unix
from harness.hand import Hand
from harness.script import Stuck
from harness.secure_exchange import Exchange, state


def summary(area, start, days):
    """Each period has a `plan`, a `box` of P and Q, and perhaps a `miss` and a `tolerance`."""
    has_miss = "miss" in days[0]
    out = [b"FGSM", bytes([3 + 2 * has_miss]), random.randbytes(32), text(area), b"\x01"]
    out += [doubles(1.03, 1.04), varint(len(days))]
    for n, it in enumerate(days):
        p0, p1, q0, q1 = it["box"]
        sides = table([(1.0, 0.0, p1), (-1.0, 0.0, -p0), (0.0, 1.0, q1), (0.0, -1.0, -q0)], 3)
        names = b"\x00" if n else b"\x02" + text("p_mw") + text("q_mvar")
        tolerance = b"\x01" + doubles(it["tolerance"]) if it.get("tolerance") else b"\x00"
        out += [signed(int(start) + n * PERIOD_S), doubles(*it["plan"]), names, sides, sides]
        out += [doubles(0), tolerance]
    out += [table([], 2), table([], 3)]
    if has_miss:
        out.append(table([it["miss"] for it in days], 5))
    return b"".join(out)


class Played(Exchange):
    def __init__(self, periods=4, replicas=1, **options):
        super().__init__(periods=periods, replicas=replicas, **options)
        self.terms = {}

    def add(self, area, exchange, price=30, errors=(0, 0), supply=(0.8, 1.2)):
        most = records.Range(low=-5000, high=5000)
        self.terms[area] = records.Terms(
            price_per_mwh=price,
            supply_voltage_pu=records.Range(low=supply[0], high=supply[1]),
            interface_voltage_pu=records.Range(low=1.03, high=1.04),
            forecast_error=records.ForecastError(load=errors[0], solar=errors[1]),
            limits=records.Limits(p_mw=most, q_mvar=most),
        )
        self.issue(area, f"area:{area}")
        base = records.Exchange(p_mw=exchange[0], q_mvar=exchange[1])
        fallback = records.Fallback(base=base, metered_at=iso(int(time.time())))
        request = calls.EnrolRequest(
            area=area, operator="op", terms=self.terms[area], fallback=fallback
        )
        self.ask("Enrol", request)
        self.hands[area] = Hand(self, area).start()

    def submit(self, area, days):
        self.submit_payload(area, summary(area, unix(self.hands[area].view().cycle.start), days))

    def submit_payload(self, area, payload):
        hand = self.hands[area]
        hand.version += 1
        submission = calls.Submission(
            version=hand.version,
            cycle=hand.view().cycle.number,
            terms=self.terms[area],
            payload=payload,
        )
        hand.client.call("Submit", calls.SubmitRequest(stamp=hand.stamp(), submission=submission))

    def setpoints(self, area, cycle):
        return [complex(it.p_mw, it.q_mvar) for it in self.admin.setpoints(area, cycle).periods]


def bus(number, p_mw=0, q_mvar=0, kind=1):
    return [number, kind, p_mw, q_mvar, 0, 0, 1, 1, 0, 220, 1, 1.06, 0.95]


def plant(at, most_mw, least_mw=0, mvar=None):
    mvar = most_mw / 2 if mvar is None else mvar
    return [at, 0, 0, mvar, -mvar, 1.02, 100, 1, most_mw, least_mw]


def line(one, other, reactance, mva, degrees=0):
    return [
        one,
        other,
        reactance / 20,
        reactance,
        0,
        mva,
        0,
        0,
        1 * bool(degrees),
        degrees,
        1,
        -360,
        360,
    ]


def grid(buses, plants, lines, prices):
    costs = [[2, 0, 0, 2, it, 0] for it in prices]
    return dict(baseMVA=100, bus=buses, gen=plants, branch=lines, gencost=costs)


def steady(mw, less=0.01, more=0.01, miss_mw=None, periods=4):
    """A day on one plan. `miss_mw` is the weather's, either way."""
    day = dict(plan=(mw, 0), box=(mw - less, mw + more, -0.01, 0.01))
    if miss_mw is not None:
        day["miss"] = (miss_mw, miss_mw, 0, 0, 0)
    return [day] * periods


def loadings(case, files, more_mw=None, period=0, **trip):
    """Each branch's MVA by the harness's own power flow, with so much more drawn at some buses."""
    own, (voltages, outputs) = Grid(case), state(files)
    added = np.zeros(own.n, complex)
    for number, mw in (more_mw or {}).items():
        added[own.places([number])] -= mw
    if not (found := own.after(voltages[period], outputs[period], added=added, **trip)):
        raise Stuck("the script's power flow failed")
    return found[1]
