"""Judges outputs by an AC power flow of its own."""

import numpy as np


class Model:
    """The area as the manual describes it. Powers are in MW, voltages per unit."""

    def __init__(self, s):
        self.s, self.base, self.T = s, s["base"], s["periods"]
        st, T = s["settings"], s["periods"]
        self.band = st.get("interface_voltage_pu", [s.get("vg", 1.0)] * 2)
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
        self.fixed = np.zeros((T, n), complex)
        self.dev = [d for d in s["devices"] if d["kind"] != "load"]
        for d in s["devices"]:
            if d["kind"] == "load":
                own = d["p_mw"] * prof(d.get("profile")) + 1j * d.get("q_mvar", 0) * prof(
                    d.get("q_profile") or d.get("profile")
                )
                self.fixed[:, d["bus"] - 1] -= own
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
            if self.weather[i]:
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
