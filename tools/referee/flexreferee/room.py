"""The room that the stated forecast errors take at each limit, to first order."""

import casadi as ca
import numpy as np
from scipy.sparse.linalg import splu

from .area import Area
from .errors import follower_errors
from .model import Program, Snapshot
from .network import Complexes, Floats


class Room:
    """Moves one snapshot's limits in by what the worst errors do to some solution."""

    def __init__(self, program: Program, area: Area, period: int, snapshot: Snapshot) -> None:
        self._area, self._period, self._limits = area, period, snapshot.limits
        parts = [snapshot.p, snapshot.real, snapshot.imag]
        self._read = ca.Function("read", [program.variables.vector()], parts)
        factors = splu(area.network.admittance()[1:, 1:].tocsc())
        rows = snapshot.limits.rows[:, 1:].toarray().astype(complex)
        self._responses = factors.solve(rows.T, "T").T.astype(np.complex64)
        self._sizes = abs(self._responses)
        self._below = self._above = np.zeros(len(rows))

    def fit(self, solution: ca.DM) -> None:
        area, period = self._area, self._period
        p, real, imag = (np.array(part).ravel() for part in self._read(solution))
        voltages = real + 1j * imag
        lacks = area.shortfalls(p, period)[1:]
        plants = np.flatnonzero(lacks)
        turns = np.exp(-1j * np.angle(self._limits.rows @ voltages))
        slopes = (turns[:, None] * self._responses[:, plants] / voltages[1:][plants].conj()).real
        moves = np.hstack([-lacks[plants] * slopes, area.surpluses[period, 1:][plants] * slopes])
        by_loads = self._sizes @ (area.load_errors[period] / abs(voltages))[1:]
        falls, rises = self._by_followers(p, voltages, turns)
        self._below = by_loads - np.minimum(moves, 0).sum(axis=1) + falls
        self._above = by_loads + np.maximum(moves, 0).sum(axis=1) + rises

    def _by_followers(
        self, p: Floats, voltages: Complexes, turns: Complexes
    ) -> tuple[Floats, Floats]:
        """Q follows a miss in P. That Q(U) and P(U) push back against errors is left out."""
        bus, changes = self._area.followers.bus, follower_errors(self._area, p, self._period)
        own = np.flatnonzero(changes.any(axis=0) & (bus > 0))
        slopes = turns[:, None] * self._responses[:, bus[own] - 1] / voltages[bus[own]].conj()
        falls = rises = np.zeros(slopes.shape)
        for change in changes[:, own]:
            moves = (slopes * change.conj()).real
            falls, rises = np.maximum(falls, -moves), np.maximum(rises, moves)
        return falls.sum(axis=1), rises.sum(axis=1)

    def leave(self, lower: Floats, upper: Floats) -> None:
        """Changes the bounds of a program's constraints."""
        own = slice(self._limits.first, self._limits.first + len(self._above))
        floors = np.sqrt(np.maximum(lower[own], 0)) + self._below
        lower[own] = np.where(lower[own] > 0, floors**2, lower[own])
        upper[own] = np.maximum(np.sqrt(upper[own]) - self._above, 0) ** 2
        upper[own] = np.maximum(upper[own], lower[own])
