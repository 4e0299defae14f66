"""Writes an area from a description, runs flexgate on it, and judges it by an AC power flow of its own."""

import csv
import json
import os
import subprocess
import sys
import tempfile
import traceback
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
from scipy import sparse
from scipy.optimize import linprog

FLEXGATE = os.environ.get("FLEXGATE", "flexgate")
T0 = datetime(2027, 6, 1, tzinfo=UTC)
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
    "q_profile",
    "p_min_mw",
]


def stamp(t):
    return (T0 + timedelta(minutes=15 * t)).strftime("%Y-%m-%dT%H:%M:%SZ")


def pandapower(s):
    """The same network at 20 kV, with no taps. A device that has a `row` goes into the table that its id names."""
    tables = {
        "ext_grid": [dict(bus=1, vm_pu=s.get("vg", 1.0))],
        "bus": [dict(vn_kv=20, in_service=False)],
        "shunt": [],
        "line": [],
    }
    for i, (g, b, lo, hi) in enumerate(s["buses"]):
        tables["bus"].append(dict(vn_kv=20, min_vm_pu=lo, max_vm_pu=hi))
        tables["shunt"] += [dict(bus=i + 1, p_mw=g, q_mvar=-b, step=1)] * bool(g or b)
    for f, t, r, x, b, rate, _, _ in s["branches"]:
        ohms = 400 / s["base"]
        sizes = dict(
            r_ohm_per_km=r * ohms,
            x_ohm_per_km=x * ohms,
            c_nf_per_km=b / ohms / (100 * np.pi) * 1e9,
            max_i_ka=rate / 20 / 3**0.5 or None,
        )
        tables["line"].append(dict(from_bus=f, to_bus=t, length_km=1, parallel=1, **sizes))
    for d in s["devices"]:
        if "row" in d:
            tables.setdefault(d["id"].split(":")[0], []).append(
                dict(bus=d["bus"], scaling=1, controllable=True, **d["row"])
            )
    net = dict(format_version="3.0.0", sn_mva=s["base"], f_hz=50)
    for name, rows in tables.items():
        rows = [{"in_service": True, **row} for row in rows]
        columns = sorted({c for row in rows for c in row})
        split = dict(
            columns=columns,
            index=list(range(len(rows))),
            data=[[row.get(c) for c in columns] for row in rows],
        )
        net[name] = {"_class": "DataFrame", "_object": json.dumps(split)}
    return json.dumps({"_class": "pandapowerNet", "_object": net})


def write_area(s, folder):
    """buses: [Gs, Bs, Vmin, Vmax], from number 1, the interface. branches: [from, to, r, x, b, rateA, ratio, shift]."""
    folder = Path(folder)
    folder.mkdir(parents=True, exist_ok=True)
    toml = (
        f'id = "a"\noperator = "o"\nnetwork = "network.{"json" if s.get("pandapower") else "m"}"\n'
    )
    for key, value in s["settings"].items():
        toml += f"{key} = {json.dumps(value).replace('Infinity', 'inf')}\n"
    (folder / "area.toml").write_text(toml)
    m = f"function mpc = a\nmpc.version = '2';\nmpc.baseMVA = {s['base']!r};\nmpc.bus = [\n"
    for i, (g, b, lo, hi) in enumerate(s["buses"]):
        m += f"{i + 1} {1 if i else 3} 0 0 {g!r} {b!r} 1 1 0 20 1 {hi!r} {lo!r};\n"
    m += f"];\nmpc.gen = [\n1 0 0 0 0 {s.get('vg', 1.0)!r} 100 1 0 0;\n];\nmpc.branch = [\n"
    for f, t, r, x, b, rate, ratio, shift in s["branches"]:
        m += f"{f} {t} {r!r} {x!r} {b!r} {rate!r} 0 0 {ratio!r} {shift!r} 1 -360 360;\n"
    if s.get("pandapower"):
        (folder / "network.json").write_text(pandapower(s))
    else:
        (folder / "network.m").write_text(m + "];\n")
    cell = lambda v: f"{v:.12e}" if isinstance(v, float) else str(v)
    rows = [",".join(cell(d.get(c, "")) for c in COLUMNS) for d in s["devices"] if "row" not in d]
    (folder / "devices.csv").write_text("\n".join([",".join(COLUMNS)] + rows) + "\n")
    names = list(s["profiles"])
    rows = [
        ",".join([stamp(t)] + [f"{s['profiles'][n][t]:.6f}" for n in names])
        for t in range(s["periods"])
    ]
    (folder / "profiles.csv").write_text("\n".join([",".join(["time"] + names)] + rows) + "\n")


class Model:
    """The area as the manual describes it. Powers are in MW, voltages per unit."""

    def __init__(self, s):
        self.s, self.base, self.T = s, s["base"], s["periods"]
        st, T = s["settings"], s["periods"]
        self.band = st.get("interface_voltage_pu", [s.get("vg", 1.0)] * 2)
        self.e_load, self.e_sun = (
            st.get("forecast_error.load", 0),
            st.get("forecast_error.solar", 0),
        )
        bus = np.array(s["buses"], float)
        br = np.array(s["branches"], float).reshape(-1, 8)
        n, m = self.n, self.m = len(bus), len(br)
        self.vmin, self.vmax = np.maximum(bus[:, 2], 0.5), np.minimum(bus[:, 3], 1.5)
        f, t = br[:, 0].astype(int) - 1, br[:, 1].astype(int) - 1
        z, b = (br[:, 2] + 1j * br[:, 3]) / self.base, br[:, 4] * self.base  # on 1 MVA
        tap = np.where(br[:, 6] == 0, 1, br[:, 6]) * np.exp(1j * np.radians(br[:, 7]))
        self.rate = np.where(br[:, 5] == 0, np.inf, br[:, 5])
        z = np.where(abs(z) < 1e-10, np.where(np.isinf(self.rate) & (tap == 1), 1e-15j, 1e-9j), z)
        self.infeeds = []
        if st.get("regulated_substation"):
            feeds = np.flatnonzero((f == 0) | (t == 0))
            self.infeeds = [(k, z[k], b[k], tap[k]) for k in feeds]
            z[feeds] *= 1e-12 / abs(z[feeds]).min()
            b[feeds], tap[feeds] = 0, 1
        self.f, self.t, self.z, self.b, self.tap = f, t, z, b, tap
        y = (bus[:, 0] + 1j * bus[:, 1]).astype(complex)
        np.add.at(y, f, 0.5j * b / abs(tap) ** 2)
        np.add.at(y, t, 0.5j * b)
        self.y = y
        A = np.zeros((m, n), complex)
        np.add.at(A, (np.arange(m), f), 1 / tap)
        np.add.at(A, (np.arange(m), t), -1)
        self.A = A
        K = np.block([[np.diag(y), A.conj().T], [A, -np.diag(z)]])
        K[0] = 0
        K[0, 0] = 1
        inverse = np.linalg.inv(K)[
            :, :n
        ]  # column 0: the interface's voltage. The rest: injected currents
        self.Z, self.H = inverse[:n], inverse[n:]
        prof = lambda name: (
            np.array([float(f"{v:.6f}") for v in s["profiles"][name][:T]]) if name else np.ones(T)
        )
        self.fixed, self.radius = np.zeros((T, n), complex), np.zeros((T, n))
        self.dev = [d for d in s["devices"] if d["kind"] != "load"]
        for d in s["devices"]:
            if d["kind"] == "load":
                own = d["p_mw"] * prof(d.get("profile")) + 1j * d.get("q_mvar", 0) * prof(
                    d.get("q_profile") or d.get("profile")
                )
                self.fixed[:, d["bus"] - 1] -= own
                self.radius[:, d["bus"] - 1] += self.e_load * abs(own)
        D = self.D = len(self.dev)
        self.at = np.array([d["bus"] - 1 for d in self.dev], int)
        self.C = np.zeros((D, n))
        self.C[np.arange(D), self.at] = 1
        self.qmax = np.array([d.get("q_mvar", 0.0) for d in self.dev], float)
        self.qmin = -self.qmax
        self.smax = np.array([d.get("s_mva", np.inf) for d in self.dev], float)
        self.eta = np.array([d.get("efficiency", 1.0) for d in self.dev], float)
        self.weather = np.array([d["kind"] in ("solar", "wind") for d in self.dev], bool)
        self.runs = np.ones((T, D))
        self.pmin, self.pmax, self.plan = np.zeros((3, T, D))
        self.emin, self.emax, self.e0 = (
            np.full((T, D), -np.inf),
            np.full((T, D), np.inf),
            np.zeros(D),
        )
        for i, d in enumerate(self.dev):
            p, share, most = (
                d["p_mw"],
                prof(d.get("profile")),
                prof(d.get("limit_profile")).clip(0, 1),
            )
            if "row" in d:
                row, sign = d["row"], 1 if self.weather[i] else -1
                self.smax[i] = row.get("sn_mva", np.inf)
                self.qmin[i], self.qmax[i] = sorted(
                    sign * row[f"{end}_q_mvar"] for end in ("min", "max")
                )
                most = (self.smax[i] ** 2 - max(self.qmin[i], -self.qmax[i], 0) ** 2) ** 0.5
                lo, hi = np.clip(
                    sorted(sign * row[f"{end}_p_mw"] for end in ("min", "max")), -most, most
                )
                hi = min(hi, row["p_mw"]) if self.weather[i] else hi
                self.pmin[:, i], self.pmax[:, i], self.plan[:, i] = (
                    min(lo, hi),
                    hi,
                    np.clip(sign * row["p_mw"], lo, hi),
                )
                if not self.weather[i]:
                    e = row["max_e_mwh"]
                    self.e0[i], self.emax[:, i] = e * row["soc_percent"] / 100, e
                    self.emin[:, i] = min(
                        self.e0[i], max(row.get("min_e_mwh", 0), e * st.get("battery_reserve", 0))
                    )
                    self.emin[-1, i] = max(self.emin[-1, i], e * st.get("battery_end_charge", 0))
            elif self.weather[i]:
                self.pmax[:, i] = self.plan[:, i] = np.minimum(p * share.clip(0, 1), self.smax[i])
            elif d["kind"] == "chp":
                on = share > 0
                self.pmin[:, i] = on * d["p_min_mw"]
                self.pmax[:, i] = on * np.minimum(np.maximum(d["p_min_mw"], p * most), self.smax[i])
                self.plan[:, i] = np.clip(p * share, self.pmin[:, i], self.pmax[:, i])
                self.runs[:, i] = on
            elif d["kind"] == "battery":
                p, e = min(p, self.smax[i]), d["e_mwh"]
                self.pmin[:, i], self.pmax[:, i], self.e0[i] = -p, p, e * d["soc"]
                self.emax[:, i], self.emin[:, i] = (
                    e,
                    min(self.e0[i], e * st.get("battery_reserve", 0)),
                )
                self.emin[-1, i] = max(self.emin[-1, i], e * st.get("battery_end_charge", 0))
            else:
                want, e = p * share.clip(0, 1), d["e_mwh"]
                self.pmin[:, i], self.plan[:, i] = -p * most, -np.minimum(want, p * most)
                drawn = -np.cumsum(self.plan[:, i]) / 4
                missed = np.minimum(np.cumsum(want) / 4 - drawn, e)
                self.emin[:, i], self.emax[:, i] = drawn - e + missed, drawn + e
            if d["kind"] in ("battery", "charger"):
                full = self.e0[i]
                for k in range(T):
                    full = min(full - self.pmin[k, i] * self.eta[i] / 4, self.emax[k, i])
                    self.emin[k, i] = min(self.emin[k, i], full)
                for k in range(T - 1, 0, -1):
                    self.emin[k - 1, i] = max(
                        self.emin[k - 1, i], self.emin[k, i] + self.pmin[k, i] * self.eta[i] / 4
                    )

    def drain(self, p):
        return np.where(p > 0, p / self.eta, p * self.eta) / 4

    def output_for(self, e):
        return 4 * np.where(e > 0, e * self.eta, e / self.eta)

    def flow(self, S, v):
        """Voltages, the larger end current of each branch, and the exchange, for each row of injections."""
        Z, V0 = self.Z[:, 1:], self.Z[:, 0] * v
        V = np.tile(V0, (len(S), 1))
        with np.errstate(all="ignore"):
            for _ in range(400):
                new = V0 + (S / V)[:, 1:].conj() @ Z.T
                moved = abs(new - V).max(axis=1)
                V = new
                if not (moved > 1e-13).any():
                    break
            V[~(moved < 1e-9)] = np.nan
            J = self.H[:, 0] * v + (S / V)[:, 1:].conj() @ self.H[:, 1:].T
            near = (J + 0.5j * self.b * V[:, self.f] / self.tap) / self.tap.conj()
            far = -J + 0.5j * self.b * V[:, self.t]
            I = np.maximum(abs(near), abs(far))
            for k, z, b, tap in self.infeeds:
                supply = self.s["settings"].get("supply_voltage_pu", [self.s.get("vg", 1.0)])[0]
                series = J[:, k] + 0.5j * b * V[:, self.t[k]]
                inner = V[:, self.t[k]] + z * series
                I[:, k] = np.maximum(
                    abs(J[:, k]), abs(inner * (series + 0.5j * b * inner)) / supply
                )
            X = v * (self.y[0] * v + J @ self.A[:, 0].conj()).conj() - S[:, 0]
        return V, I, X

    def excess(self, S, v):
        """For each row: how far each voltage (pu) and current (as a share of its rating) is past its limit."""
        V, I, X = self.flow(S, v)
        a = abs(V[:, 1:])
        return np.hstack([a - self.vmax[1:], self.vmin[1:] - a, I / self.rate - 1]), X

    def name(self, k):
        n = self.n - 1
        return (
            f"Vmax of bus {k + 2}"
            if k < n
            else f"Vmin of bus {k - n + 2}"
            if k < 2 * n
            else f"rating of branch {k - 2 * n + 1}"
        )

    def worst_error(self, t, out, v):
        """The worst excess that the stated forecast error can cause at these outputs, its limit, and the injections."""
        S, n = self.fixed[t] + out @ self.C, self.n
        lack = (self.weather * np.maximum(out.real - (1 - self.e_sun) * self.pmax[t], 0)) @ self.C
        h = 1e-6 * max(abs(S).max(), 1e-3)
        g = self.excess(np.vstack([S, S + h * np.eye(n), S + 1j * h * np.eye(n)]), v)[0]
        slope = ((g[1 : n + 1] - g[0]) + 1j * (g[n + 1 :] - g[0])).T / h
        move = self.radius[t] * slope / np.maximum(abs(slope), 1e-300) - lack * (slope.real < 0)
        picks = np.argsort(-(g[0] + (move * slope.conj()).real.sum(axis=1)))[:4]
        g = np.nan_to_num(self.excess(S + move[picks], v)[0], nan=9)
        row, k = np.unravel_index(g.argmax(), g.shape)
        return g.max(), self.name(k), S + move[picks[row]]

    def judge(self, series, out, v, tolerance):
        """What a dispatch breaks, as (kind, amount, words)."""
        found = []
        g, X = self.excess(self.fixed + out @ self.C, v)
        if np.isnan(X).any():
            return [("noflow", 1, f"period {np.isnan(X).argmax()}")]
        energy = self.e0 - np.cumsum(self.drain(out.real), axis=0)
        limits = [
            self.s["settings"].get(k, [-np.inf, np.inf]) for k in ("exchange_mw", "exchange_mvar")
        ]
        for kind, amounts, slack in [
            ("network", g, 1e-6),
            ("miss", (abs(X - series) - tolerance - 1e-3)[:, None], 1e-6),
            (
                "exchange",
                np.column_stack(
                    [
                        limits[0][0] - X.real,
                        X.real - limits[0][1],
                        limits[1][0] - X.imag,
                        X.imag - limits[1][1],
                    ]
                ),
                1.001e-3,
            ),
            ("p", np.maximum(out.real - self.pmax, self.pmin - out.real), 1e-6),
            (
                "q",
                np.maximum(out.imag - self.qmax * self.runs, self.qmin * self.runs - out.imag),
                1e-6,
            ),
            ("s", abs(out) - self.smax, 1e-6),
            ("energy", np.maximum(energy - self.emax, self.emin - energy), 1e-6),
        ]:
            if amounts.size and amounts.max() > slack:
                t, k = np.unravel_index(amounts.argmax(), amounts.shape)
                found.append(
                    (kind, amounts.max(), f"period {t}, {self.name(k) if kind == 'network' else k}")
                )
        return found


class Summary:
    def __init__(self, folder):
        self.json = json.loads((Path(folder) / "summary.json").read_text())
        periods = self.periods = self.json["periods"]
        self.T, self.w = len(periods), len(periods[0]["columns"])
        facets = [np.array(p["facets"], float) for p in periods]
        links = self.json.get("links", [])
        terms = np.array(
            [(i, t * self.w + c, a) for i, l in enumerate(links) for t, c, a in l["terms"]]
        ).reshape(-1, 3)
        L = sparse.coo_array(
            (terms[:, 2], (terms[:, 0].astype(int), terms[:, 1].astype(int))),
            shape=(len(links), self.T * self.w),
        )
        self.A = sparse.vstack([sparse.block_diag([f[:, :-1] for f in facets]), L]).tocsr()
        self.b = np.concatenate([f[:, -1] for f in facets] + [[l["max"] for l in links]])
        self.tolerance = np.array([p.get("tolerance_mva", 0) for p in periods])

    def extreme(self, weights):
        """The values of all columns that go furthest along one complex weight a period. None if the solver fails."""
        c = np.zeros((self.T, self.w))
        c[:, 0], c[:, 1] = -weights.real, -weights.imag
        options = dict(primal_feasibility_tolerance=1e-9, time_limit=20)
        r = linprog(c.ravel(), self.A, self.b, bounds=(None, None), options=options)
        return r.x if r.status == 0 and self.breach(r.x) < 1e-8 else None

    def breach(self, x):
        return (self.A @ x - self.b).max()

    def series(self, x):
        return x[0 :: self.w] + 1j * x[1 :: self.w]


def run(*args, timeout=120, env=None, program=None):
    """The exit status, or None after the timeout, and what was printed."""
    try:
        r = subprocess.run(
            [program or FLEXGATE, *map(str, args)],
            capture_output=True,
            text=True,
            timeout=timeout,
            env={**os.environ, **(env or {})},
        )
        return r.returncode, (r.stdout + r.stderr).strip()
    except subprocess.TimeoutExpired:
        return None, "timed out"


def dispatch(model, area, summary, series, *voltages, **more):
    """The outputs by period and device, or None, and what was printed."""
    points, out = Path(summary) / "setpoints.csv", Path(summary) / "outputs.csv"
    points.write_text(
        "time,p_mw,q_mvar\n"
        + "".join(f"{stamp(t)},{x.real:.15e},{x.imag:.15e}\n" for t, x in enumerate(series))
    )
    code, text = run(
        "dispatch",
        area,
        "--summary",
        summary,
        "--setpoints",
        points,
        "--out",
        out,
        "--interface-voltage",
        ",".join(repr(float(v)) for v in voltages),
        **more,
    )
    if code != 0:
        return None, text
    place = {d["id"]: i for i, d in enumerate(model.dev)}
    times = {stamp(t): t for t in range(model.T)}
    outputs = np.zeros((model.T, model.D), complex)
    for row in csv.DictReader(out.open()):
        outputs[times[row["time"]], place[row["id"]]] = complex(
            float(row["p_mw"]), float(row["q_mvar"])
        )
    return outputs, text


def town(devices, settings=None, periods=96):
    """Three buses at 20 kV in a row, with no ratings, and a town of up to 8 MW at the second."""
    t = np.arange(periods)
    profiles = dict(
        demand=0.7 - 0.3 * np.cos(t / 48 * np.pi),
        sun=np.clip(np.sin((t - 24) / 48 * np.pi), 0, 1) * (t >= 24) * (t <= 72),
        wind=0.6 + 0.3 * np.sin(t / 9),
    )
    return dict(
        base=100.0,
        periods=periods,
        settings=settings or {},
        buses=[[0.0, 0.0, 0.9, 1.1]] * 3,
        branches=[[1, 2, 0.03, 0.18, 0.0, 0.0, 0.0, 0.0], [2, 3, 0.09, 0.12, 0.0, 0.0, 0.0, 0.0]],
        profiles=profiles,
        devices=[dict(id="town", bus=2, kind="load", p_mw=8.0, q_mvar=2.0, profile="demand")]
        + devices,
    )


class NoVerdict(Exception):
    pass


def summarize(s, folder, *more):
    """Writes the area to folder/area and its summary to folder/summary."""
    write_area(s, folder / "area")
    code, text = run(
        "summarize",
        folder / "area",
        "--out",
        folder / "summary",
        "--periods",
        s["periods"],
        "--threads",
        1,
        *more,
    )
    return code, text.split(". It is in ")[0]


def certified(s, folder, *more):
    code, text = summarize(s, folder, *more)
    if code != 0:
        raise NoVerdict(f"summarize failed: {text}")
    return Summary(folder / "summary")


def main(test):
    """`test(folder, is_control)` returns whether the bug shows, and a line that says so."""
    try:
        with tempfile.TemporaryDirectory() as folder:
            shows, line = test(Path(folder), "--control" in sys.argv)
    except Exception as error:
        if not isinstance(error, NoVerdict):
            traceback.print_exc()
        print(f"NO VERDICT: {error}")
        sys.exit(2)
    print(("BUG: " if shows else "HOLDS: ") + line)
    sys.exit(int(shows))


def must(*args, **more):
    code, text = run(*args, **more)
    if code != 0:
        raise NoVerdict(f"{args[0]} failed: {text[-300:]}")
    return text


def generated(folder, *options, name="a001"):
    """One area of `flexgate generate`."""
    must("generate", *options, "--out", folder / "fleet")
    return folder / "fleet" / "areas" / name


def state_error(area, load, solar):
    with (area / "area.toml").open("a") as file:
        file.write(f"forecast_error.load = {load}\nforecast_error.solar = {solar}\n")


def referee(folder, command, area, *options, threads=1):
    """The last line of the checkout's referee, as a dict."""
    program = folder / "with-threads"
    program.write_text(
        f'#!/bin/sh\nif [ "$1" = summarize ]; then set -- "$@" --threads {threads}; fi\nexec "{FLEXGATE}" "$@"\n'
    )
    program.chmod(0o755)
    judged = [] if command == "reference" else ["--flexgate", program]
    code, text = run(
        "tools/referee/referee",
        command,
        area,
        *judged,
        *options,
        program=sys.executable,
        timeout=3600,
    )
    if code not in (0, 1):
        raise NoVerdict(f"the referee said: {text[-300:]}")
    return dict(word.split("=") for word in text.splitlines()[-1].split() if "=" in word)


def battery(name, bus, p, q, e):
    return dict(
        id=name, bus=bus, kind="battery", p_mw=float(p), q_mvar=float(q), e_mwh=float(e), soc=0.5
    )


def feeder(count, drop, settings=None, sun=0.7, rating=15.0, least=0.94):
    """`count` buses in a row share 4 + 1j MVA of load and 6 MW of solar. With the plants off, the far end falls by about `drop`."""
    s = town([], {"interface_voltage_pu": [1.01, 1.03], **(settings or {})}, periods=2)
    r = drop * 43 / count
    s["profiles"]["sun"] = [sun] * 2
    s["buses"] = [[0.0, 0.0, least, 1.07]] * (count + 1)
    s["branches"] = [[i + 1, i + 2, r, 0.65 * r, 0.0, rating, 0.0, 0.0] for i in range(count)]
    s["devices"] = [
        dict(id=f"house{i}", bus=i + 2, kind="load", p_mw=4 / count, q_mvar=1 / count)
        for i in range(count)
    ]
    s["devices"] += [
        dict(
            id=f"roof{i}", bus=i + 2, kind="solar", p_mw=18 / count, q_mvar=6 / count, profile="sun"
        )
        for i in range(0, count, 3)
    ]
    return s
