"""The plant of `cases.ONE_LINE`: a factory and some batteries, which obey an area's output files."""

import threading
import time

from .formats import PERIOD_S, rows_if_any, unix

RATING_MVA, IMPEDANCE = 2.0, complex(0.001, 0.002)
HEADER = "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,limit_profile,p_min_mw"


def flow(drawn):
    """The exchange and the line's loading (1 is its rating) when bus 2 draws this, at 1 pu."""
    voltage = 1 + 0j
    for _ in range(30):
        voltage = 1 - IMPEDANCE * (drawn / voltage).conjugate()
    exchange = drawn / voltage
    return exchange, max(abs(drawn), abs(exchange)) / RATING_MVA


def battery(name, mw, mwh, holds):
    return dict(id=name, kind="battery", p_mw=mw, q_mvar=0.3, e_mwh=mwh, soc=holds / mwh)


class Plant:
    """Period 0 starts at `first`. `load` maps a period to the factory's MW, which is 1 elsewhere."""

    def __init__(self, batteries, load, outputs, first, now):
        self.batteries, self.load, self.outputs = batteries, load, outputs
        self.first, self.now = first, now
        self.energy = {it["id"]: it["e_mwh"] * it["soc"] for it in batteries}
        self.capacity = {it["id"]: it["e_mwh"] for it in batteries}
        self.reached, self.lock = now(), threading.RLock()

    def at(self, period, minutes=0):
        return self.first + PERIOD_S * period + 60 * minutes

    def period(self, at=None):
        return int(((at or self.now()) - self.first) // PERIOD_S)

    def devices_text(self):
        devices = [dict(id="factory", kind="load", p_mw=1, profile="factory"), *self.batteries]
        lines = (
            ",".join(str(({"bus": 2} | it).get(name, "")) for name in HEADER.split(","))
            for it in devices
        )
        return "\n".join([HEADER, *lines, ""])

    def orders(self, period):
        """From whichever file has rows for the period. With none, batteries idle."""
        for name in ("running.csv", "now.csv"):
            found = {
                row["id"]: complex(float(row["p_mw"]), float(row["q_mvar"]))
                for row in rows_if_any(self.outputs / name)
                if unix(row["time"]) == self.at(period)
            }
            if found:
                return found
        return {}

    def flow(self, period=None):
        """The exchange and the line's loading, by default now. An empty battery gives nothing, and a full one takes nothing."""
        with self.lock:
            self.step()
            period = self.period() if period is None else period
            drawn = complex(self.load.get(period, 1.0))
            for name, told in self.orders(period).items():
                if name in self.energy:
                    held = self.energy[name]
                    can = held > 0 if told.real > 0 else held < self.capacity[name]
                    drawn -= told if can else complex(0, told.imag)
            return flow(drawn)

    def step(self):
        with self.lock:
            now = self.now()
            while self.reached < now:
                period = self.period(self.reached)
                end, orders = min(now, self.at(period + 1)), self.orders(period)
                for name in self.energy:
                    moved = orders.get(name, 0j).real * (end - self.reached) / 3600
                    self.energy[name] = min(max(self.energy[name] - moved, 0), self.capacity[name])
                self.reached = end

    def run(self):
        while True:
            self.step()
            time.sleep(0.02)

    def overdraft(self, period):
        """The MWh by which the orders for `period` would overdraw the batteries, from now on."""
        with self.lock:
            self.step()
            left, now = dict(self.energy), self.now()
            for each in range(self.period(now), period + 1):
                hours = (self.at(each + 1) - max(now, self.at(each))) / 3600
                for name, told in self.orders(each).items():
                    if name in left:
                        left[name] -= told.real * hours
            return sum(max(-mwh, 0) for mwh in left.values())
