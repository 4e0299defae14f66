"""The AC power flow after a contingency, by the rules of docs/scheduler.md. It shares no code with flexgate."""

import numpy as np
import scipy.sparse as sp
from scipy.sparse.csgraph import connected_components
from scipy.sparse.linalg import splu


class Grid:
    def __init__(self, case):
        self.case, self.bus, self.gen, self.branch = (
            case,
            *(np.array(case[it], float) for it in ("bus", "gen", "branch")),
        )
        self.dc = np.array(case.get("dcline", np.zeros((0, 17))), float)
        place = {int(it): at for at, it in enumerate(self.bus[:, 0])}
        self.places = lambda ids: np.array([place[int(it)] for it in ids], dtype=int)
        b, base, self.n = self.branch, case["baseMVA"], len(self.bus)
        self.f, self.t, self.g = (
            self.places(b[:, 0]),
            self.places(b[:, 1]),
            self.places(self.gen[:, 0]),
        )
        self.dc_ends = np.c_[self.places(self.dc[:, 0]), self.places(self.dc[:, 1])]
        z = b[:, 2] + 1j * b[:, 3]
        coupler = 1j * base / np.minimum(1e4 * np.where(b[:, 5] > 0, b[:, 5], 1e3), 1e8)
        ys, yc = base / np.where(abs(z) * 1e8 < base, coupler, z), 0.5j * base * b[:, 4]
        tap = np.where(b[:, 8] == 0, 1, b[:, 8]) * np.exp(1j * np.radians(b[:, 9]))
        self.y = (ys + yc) / abs(tap) ** 2, -ys / tap.conj(), -ys / tap, ys + yc
        used = self.bus[:, 1] != 4
        self.closed, self.runs = (
            (b[:, 10] > 0) & used[self.f] & used[self.t],
            (self.gen[:, 7] > 0) & used[self.g],
        )
        self.rate_a = np.where(b[:, 5] > 0, b[:, 5], np.inf)
        self.rate_c = np.where(b[:, 7] > 0, b[:, 7], self.rate_a)
        self.is_load = (
            (self.gen[:, 9] < 0) & (self.gen[:, 8] == 0) & (self.gen[:, 3:5] == 0).any(1)
        )  # MATPOWER's dispatchable loads.

    def matrix(self, closed):
        f, t, at = self.f, self.t, np.arange(self.n)
        values = np.concatenate(
            [*(it * closed for it in self.y), self.bus[:, 4] + 1j * self.bus[:, 5]]
        )
        return sp.csr_matrix(
            (values, (np.r_[f, f, t, t, at], np.r_[f, t, f, t, at])), (self.n, self.n)
        )

    def loadings(self, v, closed):
        (ff, ft, tf, tt), a, b = self.y, v[self.f], v[self.t]
        return closed * np.maximum(
            abs(a * (ff * a + ft * b).conj()), abs(b * (tf * a + tt * b).conj())
        )

    def parts(self, closed):
        links = sp.csr_matrix(
            (np.ones(closed.sum()), (self.f[closed], self.t[closed])), (self.n, self.n)
        )
        return connected_components(links, directed=False)[1]

    def after(
        self,
        v,
        output,
        branches=(),
        generators=(),
        dc_lines=(),
        closed=None,
        runs=None,
        ranges=None,
        response=None,
        dc=None,
        added=0,
    ):
        """On the largest island. Returns voltages, loadings and each generator's MW, or None if there is no power flow."""
        closed = (self.closed if closed is None else closed).copy()
        runs = (self.runs if runs is None else runs).copy()
        ranges = self.gen[:, [9, 8]] if ranges is None else ranges
        wanted = v * (self.matrix(closed) @ v).conj() + added
        closed[list(branches)] = False
        part = self.parts(closed)
        live = part == np.bincount(part, abs(v) > 0).argmax()
        lost = runs & (np.isin(np.arange(len(runs)), list(generators)) | ~live[self.g])
        np.add.at(wanted, self.g[lost], -output[lost])
        for row, ends in enumerate(self.dc_ends):
            if row in dc_lines or not live[ends].all():
                np.add.at(wanted, ends, dc[row])
        runs &= ~lost
        plants = runs & ~self.is_load
        weights = plants * (
            response
            if response is not None and (response * plants).sum() > 0
            else ranges[:, 1] - ranges[:, 0]
        )
        if weights.sum() <= 0:
            return None
        weights = weights / weights.sum()
        share, held = np.bincount(self.g, weights, self.n), np.zeros(self.n, bool)
        held[self.g[plants & (self.gen[:, 3] > self.gen[:, 4])]] = True
        closed &= live[self.f]
        y, p, q = self.matrix(closed), np.flatnonzero(live), np.flatnonzero(live & ~held)
        v, more = np.where(live, v, 1), 0.0
        for _ in range(40):
            current = y @ v
            left = v * current.conj() - wanted - share * more
            left = np.r_[left.real[p], left.imag[q]]
            if abs(left).max() < 1e-5:
                return v * live, self.loadings(v, closed), runs * (output.real + weights * more)
            dv, du = sp.diags(v), sp.diags(v / abs(v))
            angle = (1j * dv @ (sp.diags(current) - y @ dv).conj()).tocsr()
            size = (dv @ (y @ du).conj() + sp.diags(current.conj()) @ du).tocsr()
            slopes = sp.bmat([[angle[p][:, p[1:]].real, size[p][:, q].real, sp.csr_matrix(-share[p][:, None])],
                              [angle[q][:, p[1:]].imag, size[q][:, q].imag, None]], "csc")  # fmt: skip
            try:
                step = splu(slopes).solve(-left)
            except RuntimeError:
                return None
            step *= min(1, 0.4 / max(abs(step[:-1]).max(initial=0), 1e-9))
            v[p[1:]] *= np.exp(1j * step[: len(p) - 1])
            v[q] *= 1 + step[len(p) - 1 : -1] / abs(v[q])
            more += step[-1]
        return None
