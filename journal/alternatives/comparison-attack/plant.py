"""Seeded random trees, and an AC power flow in complex voltages that knows nothing of the boxes.

Bus 0 is the interface. Branch j joins bus j to its parent, which comes before it. Power is per
unit, and positive when given.
"""

from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import root

Array = NDArray[Any]


@dataclass
class Plant:
    parent: Array
    z: Array
    tap: Array  # complex, at the parent's end
    charging: Array  # the admittance at each end
    shunt: Array
    is_held: Array  # by a regulator, whose ratio is free
    band: Array  # of the interface, and of each held bus
    fixed: Array
    current: Array  # what a load of constant current draws at 1 pu
    # Each bus has ramps that take Q away as its voltage rises, and a last one that takes P.
    feet: Array
    widths: Array
    heights: Array
    # A plant gives -bend * (P - knee) of Q above its knee, and may have no more than `firm`.
    knee: Array
    bend: Array
    firm: Array
    radius: Array  # of the loads' error
    miss: Array  # fixed generation may give this much less or more


def draw_plant(draw: np.random.Generator) -> Plant:
    """Each feature is often absent, since its slack would hide a fault in the others."""
    n = int(draw.integers(2, 10))

    def some(chance: float, low: float, high: float, share: float = 0.5) -> Array:
        is_used = (draw.random() < chance) * (draw.random(n) < share) * (np.arange(n) > 0)
        return np.asarray(is_used * draw.uniform(low, high, n))

    z = 10 ** draw.uniform(-2, -0.9, n) * np.exp(1j * draw.uniform(0.05, 1.55, n))
    z = z.real * (1 - some(0.1, 1, 1.5, 0.3)) + 1j * z.imag * (1 - some(0.25, 1, 2, 0.3))
    is_held = some(0.25, 1, 1, 0.3) > 0
    tap = (1 + some(0.4, -0.05, 0.05)) * np.exp(1j * some(0.4, -3, 3))
    half = draw.choice([0, 0.005, 0.03]) * np.where(is_held, draw.random(n), 1)
    size, width = some(0.85, 0, 0.5, 0.7), 10 ** draw.uniform(-2.5, -1.2)
    return Plant(
        parent=np.array([draw.integers(max(j - 3, 0), max(j, 1)) for j in range(n)]),
        z=z,
        tap=np.where(is_held, 1, tap),
        charging=1j * some(0.3, 0, 0.1) * ~is_held,
        shunt=some(0.3, -0.05, 0.2) + 1j * some(0.3, -0.2, 0.2),
        is_held=is_held,
        band=draw.uniform(0.98, 1.04, (n, 1)) + np.outer(half, [-1, 1]),
        fixed=some(0.8, -0.2, 0.2, 0.8) + 1j * some(0.8, -0.1, 0.1, 0.8),
        current=some(0.2, -0.1, 0.2) + 1j * some(0.2, -0.1, 0.1),
        feet=draw.uniform([0.94, 1.0, 1.0], [1.0, 1.05, 1.06], (n, 3)),
        widths=np.full((n, 3), [width, width, 0.04]),
        heights=np.c_[size, size, some(0.25, 0, 0.15)],
        knee=draw.uniform(0, 0.3, n),
        bend=some(0.3, 0, 1),
        firm=np.where(some(0.3, 1, 1) > 0, draw.uniform(0.1, 0.3, n), np.inf),
        radius=some(0.3, 0, 0.03),
        miss=some(0.3, 0, 0.04),
    )


class State(NamedTuple):
    voltage: Array
    flow: Array  # what each bus sends into its branch's impedance. For bus 0, what is exported
    currents: Array  # at each branch's two ends


def responses(plant: Plant, v: Array) -> Array:
    climbed = plant.heights * ((v[:, None] - plant.feet) / plant.widths).clip(0, 1)
    q = plant.heights[:, 0] - climbed[:, 0] - climbed[:, 1]
    return np.asarray(1j * q - climbed[:, 2] - plant.current * v)


def solve(plant: Plant, given: Array, held: Array, start: Array | None = None) -> State | None:
    """`held` has the voltages of the interface and the held buses. A regulator's ratio is found."""
    n, up = len(given), plant.parent[1:]
    is_held, idle = plant.is_held[1:], np.full(n, held[0], complex)
    for j in range(1, n):
        idle[j] = idle[plant.parent[j]] / plant.tap[j]

    def state(x: Array, share: float) -> tuple[Array, State]:
        sizes, angles = x[: n - 1], x[n - 1 :] + np.angle(idle[1:])
        v = np.r_[held[0], np.where(is_held, held[1:], sizes) * np.exp(1j * angles)]
        tap = np.where(is_held, sizes, plant.tap[1:])
        series = (v[1:] - v[up] / tap) / plant.z[1:]
        near = (plant.charging[1:] * v[up] / tap - series) / tap.conj()
        far = plant.charging[1:] * v[1:] + series
        leaving = plant.shunt * v + np.r_[0, far]
        np.add.at(leaving, up, near)
        left = share * (given + responses(plant, abs(v))) - v * leaving.conj()
        found = State(v, np.r_[left[0], v[1:] * series.conj()], abs(np.array([near, far])))
        return np.r_[left[1:].real, left[1:].imag], found

    flat = np.r_[np.where(is_held, 1, abs(idle[1:])), np.zeros(n - 1)]
    for steps in (1, 10, 60):
        x = flat if start is None else flat + start
        for share in np.arange(1, steps + 1) / steps:
            x = root(lambda x, share: state(x, share)[0], x, args=(share,), tol=1e-13).x
        left, found = state(x, 1)
        if abs(left).max() < 1e-10:
            return found
        if start is not None:
            break
    return None
