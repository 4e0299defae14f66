"""Devices that follow a curve: Q(P), Q(U), or the cap P(U). All power counts as given."""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from scipy import sparse

from .network import Complexes, Failure, Floats, Ints

COLUMNS = ("q_of_p", "q_of_u", "p_of_u")
# A fixed power factor is a curve that ends at so many times the device's rating.
FAR = 10.0


@dataclass(frozen=True)
class Curves:
    """One curve for each device, straight between its knees and flat beyond them."""

    is_stated: NDArray[np.bool_]
    knees: Floats  # (devices, most knees). A short curve repeats its last
    values: Floats

    @property
    def slopes(self) -> Floats:
        widths = np.diff(self.knees)
        return np.diff(self.values) / np.where(widths > 0, widths, 1.0)

    def at(self, x: Floats) -> Floats:
        """The last axis of `x` counts the devices."""
        total = np.broadcast_to(self.values[:, 0], x.shape).copy()
        for piece, slope in enumerate(self.slopes.T):
            foot, top = self.knees[:, piece], self.knees[:, piece + 1]
            total += slope * (np.clip(x, foot, top) - foot)
        return total

    def slope_at(self, x: Floats) -> Floats:
        is_on = (self.knees[:, :-1] <= x[..., None]) & (x[..., None] < self.knees[:, 1:])
        return (is_on * self.slopes).sum(axis=-1)

    def steepest(self) -> Floats:
        return abs(self.slopes).max(axis=1, initial=0.0)


def _points(row: dict[str, str], column: str) -> Floats:
    """As (points, 2), in the file's units, with a load's signs turned."""
    words, sign = (row.get(column) or "0:0").split(), -1.0 if row["kind"] == "load" else 1.0
    if words[-1] in ("absorbing", "giving"):
        far = FAR * abs(float(row["p_mw"]))
        q = far * math.tan(math.acos(float(words[0]))) * (1 if words[-1] == "giving" else -1)
        return np.array([[-far, q], [0.0, 0.0], [far, q]])
    try:
        points = np.array([word.split(":") for word in words], dtype=float).reshape(len(words), 2)
    except ValueError as error:
        raise Failure(f"the {column} of device {row['id']} is not a list of points") from error
    points *= [sign if column == "q_of_p" else 1.0, sign]
    return points[np.argsort(points[:, 0])]


def read_curves(rows: list[dict[str, str]], column: str, base_mva: float) -> Curves:
    found = [_points(row, column) for row in rows]
    most = max(map(len, found), default=1)
    table = np.array([np.pad(it, ((0, most - len(it)), (0, 0)), "edge") for it in found])
    knees, values = table.reshape(len(rows), most, 2).transpose(2, 0, 1)
    is_stated = np.array([bool(row.get(column)) for row in rows], dtype=bool)
    return Curves(is_stated, knees / (base_mva if column == "q_of_p" else 1.0), values / base_mva)


@dataclass(frozen=True)
class Followers:
    """The devices that have a curve: the flexible ones, and then the fixed ones.

    Its dispatch or its forecast is what one is *offered*. Its curves decide what it gives.
    """

    placement: sparse.csr_array  # (buses, followers)
    bus: Ints
    flexible: Ints  # their places among the area's controllable devices
    fixed: Complexes  # (periods, fixed ones): the forecast
    fixed_error: Floats  # the same shape: how far the weather may move its P, either way
    q_of_p: Curves
    q_of_u: Curves
    p_of_u: Curves

    @property
    def sets_q(self) -> NDArray[np.bool_]:
        return self.q_of_p.is_stated | self.q_of_u.is_stated

    def offered(self, outputs: Complexes, first: int = 0) -> Complexes:
        """For device outputs in the periods from `first` on, as (periods, followers)."""
        return np.hstack([outputs[:, self.flexible], self.fixed[first : first + len(outputs)]])

    def given(self, offered: Complexes, voltages: Floats) -> Complexes:
        """`voltages` are the magnitudes at the followers' own buses."""
        p = offered.real
        if self.p_of_u.is_stated.any():
            p = np.where(self.p_of_u.is_stated, np.minimum(p, self.p_of_u.at(voltages)), p)
        q = self.q_of_p.at(p) + self.q_of_u.at(voltages)
        return p + 1j * np.where(self.sets_q, q, offered.imag)

    def voltage_slopes(self, offered: Complexes, voltages: Floats) -> Complexes:
        """How what each one gives moves with its own voltage."""
        is_capped = self.p_of_u.at(voltages) < offered.real
        return is_capped * self.p_of_u.slope_at(voltages) + 1j * self.q_of_u.slope_at(voltages)

    def at_buses(self, own: Complexes) -> Complexes:
        """Adds up (cases, followers) into (cases, buses)."""
        return (self.placement @ own.T).T
