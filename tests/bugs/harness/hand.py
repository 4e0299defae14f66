"""An area that a script plays by hand, through docs/api.md."""

import random
import time

from .api import Caller, calls, records
from .encoding import box_summary
from .formats import iso, unix


def terms(most=None):
    """`most` limits its exchange, in MW and Mvar either way."""
    both = records.Range(low=-most, high=most) if most else None
    return records.Terms(
        price_per_mwh=30,
        supply_voltage_pu=records.Range(low=0.9, high=1.1),
        interface_voltage_pu=records.Range(low=1.03, high=1.04),
        forecast_error=records.ForecastError(load=0.02, solar=0.05),
        limits=both and records.Limits(p_mw=both, q_mvar=both),
    )


def enrol(registry, area, p_mw, q_mvar, most, operator="op"):
    registry.issue(area, f"area:{area}")
    base = records.Exchange(p_mw=p_mw, q_mvar=q_mvar)
    fallback = records.Fallback(base=base, metered_at=iso(int(time.time())))
    request = calls.EnrolRequest(area=area, operator=operator, terms=terms(most), fallback=fallback)
    registry.ask("Enrol", request)


def box_of(version):
    """Neighbouring versions' sets are disjoint, so a setpoint shows which one it came from."""
    q = (version % 500) * 0.002
    return (0.5, 1.0, q, q + 0.001)


class Hand:
    def __init__(self, registry, area):
        self.area, self.client = area, Caller(registry, area)
        self.incarnation = self.counter = self.version = 0

    def view(self):
        return self.client.call("Watch", calls.WatchRequest(area=self.area))

    def start(self):
        previous, token = self.view().status.incarnation, random.getrandbits(60)
        self.client.call(
            "Start", calls.StartRequest(area=self.area, previous=previous, token=token)
        )
        self.incarnation = previous + 1
        return self

    def stamp(self):
        self.counter += 1
        return calls.Stamp(area=self.area, incarnation=self.incarnation, counter=self.counter)

    def submission(self, view=None, pad_bytes=0, box=None):
        view = view or self.view()
        self.version += 1
        cycle, box = view.cycle, box or box_of(self.version)
        submission = calls.Submission(
            version=self.version,
            cycle=cycle.number,
            ties={name: tie.feeder for name, tie in view.ties.items()},
            terms=terms(),
            payload=box_summary(self.area, unix(cycle.start), cycle.periods, box, pad_bytes),
        )
        return calls.SubmitRequest(stamp=self.stamp(), submission=submission)
