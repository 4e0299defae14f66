"""A radial network with its own power flow, and a live exchange whose one area runs it.

Devices obey the output files, and follow their Q(U) and P(U) curves, as docs/networks.md says that they do.
"""

import sys
import time

from harness import TOP, Stuck, one_area
from harness.formats import iso
from harness.plant import Plant

COLUMNS = [
    "id",
    "bus",
    "kind",
    "p_mw",
    "q_mvar",
    "s_mva",
    "e_mwh",
    "soc",
    "efficiency",
    "profile",
    "limit_profile",
]


def settings(band=(0.99, 1.01), load=0.02, solar=0.05, price=500):
    return (
        f'id = "t"\noperator = "op"\nnetwork = "network.m"\ninterface_voltage_pu = {list(band)}\n'
        f"price_per_mwh = {price}\n[forecast_error]\nload = {load}\nsolar = {solar}\n"
    )


def network(lines, open_lines=()):
    """Each line is (from, to, r, x, MVA), on 1 MVA. Bus 1 is the interface."""
    count = max(max(it[:2]) for it in lines)
    buses = "".join(
        f"{n} {3 if n == 1 else 1} 0 0 0 0 1 1 0 20 1 1.1 0.9;\n" for n in range(1, count + 1)
    )
    rows = "".join(
        f"{a} {b} {r} {x} 0 {mva} 0 0 0 0 {int(n not in open_lines)} -360 360;\n"
        for n, (a, b, r, x, mva) in enumerate(lines)
    )
    return (
        f"function mpc = t\nmpc.version = '2';\nmpc.baseMVA = 1;\nmpc.bus = [\n{buses}];\n"
        f"mpc.gen = [ 1 0 0 999 -999 1 1 1 999 -999; ];\nmpc.branch = [\n{rows}];\n"
    )


def on_curve(text, voltage):
    points = [tuple(map(float, it.split(":"))) for it in text.split()]
    voltage = min(max(voltage, points[0][0]), points[-1][0])
    for (u0, y0), (u1, y1) in zip(points, points[1:]):
        if voltage <= u1:
            return y0 + (y1 - y0) * (voltage - u0) / (u1 - u0)


def solve(lines, given, interface):
    """The exchange and the worst loading. `given(bus, voltage)` is what a bus injects. Lines run from the root down.

    A loading is the lesser of that by current and that by MVA, so either reading of a rating agrees.
    """
    volts = {bus: complex(interface) for line in lines for bus in line[:2]}
    for _ in range(200):
        amps = {bus: -(given(bus, abs(v)) / v).conjugate() for bus, v in volts.items()}
        for a, b, *_ in reversed(lines):
            amps[a] += amps[b]
        for a, b, r, x, _ in lines:
            volts[b] += 0.5 * (volts[a] - complex(r, x) * amps[b] - volts[b])
    loading = max(
        abs(amps[b]) * min(1, abs(volts[a]), abs(volts[b])) / mva for a, b, _, _, mva in lines
    )
    return volts[1] * amps[1].conjugate(), loading


class Yard(Plant):
    lines = [(1, 2, 0.001, 0.002, 2)]
    factory = dict(id="factory", kind="load", p_mw=1, profile="factory")
    fixed = []

    def devices(self):
        return [{"bus": 2} | it for it in (self.factory, *self.fixed, *self.batteries)]

    def devices_text(self):
        columns = COLUMNS + sorted({name for it in self.devices() for name in it} - set(COLUMNS))
        rows = (",".join(str(it.get(name, "")) for name in columns) for it in self.devices())
        return "\n".join([",".join(columns), *rows, ""])

    def flow(self, period=None, interface=1.0):
        with self.lock:
            self.step()
            period = self.period() if period is None else period
            orders, energy = self.orders(period), dict(self.energy)

        def gives(device, voltage):
            name = device["id"]
            if device["kind"] == "load":
                p = -device["p_mw"] * (self.load.get(period, 1.0) if device.get("profile") else 1)
                if "p_of_u" in device:
                    p = min(p, -on_curve(device["p_of_u"], voltage))
                return complex(p, -on_curve(device["q_of_u"], voltage) if "q_of_u" in device else 0)
            told = orders.get(name, 0j)
            can = energy[name] > 0 if told.real > 0 else energy[name] < self.capacity[name]
            curve = on_curve(device["q_of_u"], voltage) if "q_of_u" in device else 0
            return complex(told.real * can, told.imag + curve)

        devices = self.devices()
        given = lambda bus, voltage: sum(gives(it, voltage) for it in devices if it["bus"] == bus)
        return solve(self.lines, given, interface)


class Site(one_area.Site):
    def go_to(self, period, minutes=0):
        """With `--real-clock` it really waits. Otherwise a small step comes first, after which a leap casts no doubt on bookings."""
        goal = self.at(period, minutes)
        if "--real-clock" in sys.argv:
            return time.sleep(max(0, goal - self.now()))
        if goal > self.now() + 30:
            self._set_offset(self.offset + 7)
            time.sleep(1.5)
        super().go_to(period, minutes)


def site(batteries, load=None, toml=None, prepare=None, options=None, **yard):
    """`yard` replaces the lines, the factory or the fixed devices."""
    one_area.Plant = type("Yard", (Yard,), yard)

    def set_up(x):
        x.deliver("area", "area.toml", toml or settings())
        x.deliver("area", "network.m", network(x.plant.lines))
        if prepare:
            prepare(x)

    try:
        return Site(batteries, load, prepare=set_up, **(options or {}))
    except Stuck as error:
        log = TOP / "area/log"
        raise Stuck(f"{error}. {log.read_text()[-500:] if log.exists() else ''}") from error


def forecast_text(x, first, rows=130):
    lines = (f"{iso(x.at(n))},{x.load.get(n, 1.0)},0,0.5\n" for n in range(first, first + rows))
    return "time,factory,sun,half\n" + "".join(lines)


def signs(x):
    status = x.status("area")
    alarm = status["alarm"] and status["alarm"]["limit"]
    return f"alarm {alarm!r}, refused {list(status['refused'])}, /health {x.health('area')[0]}"
