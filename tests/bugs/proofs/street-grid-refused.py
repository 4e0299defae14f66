#!/usr/bin/env python3
"""A lightly loaded street grid of 1,601 buses, with one kind of cable and no forecast error, must get a summary.

The control is the same grid with 25 by 25 junctions.
"""

from lib import *
from scipy.sparse.linalg import splu


def street_grid(side):
    count = side * side
    pairs = [(i, i + 1) for i in range(count) if (i + 1) % side] + [
        (i, i + side) for i in range(count - side)
    ]
    s = town([], {"interface_voltage_pu": [1.01, 1.03]}, periods=2)
    s["profiles"]["sun"] = [0.7, 0.8]
    s["buses"] = [[0.0, 0.0, 0.95, 1.07]] * (count + 1)
    s["branches"] = [[1, 2, 0.01, 0.2, 0.0, 40.0, 0.0, 0.0]] + [
        [a + 2, b + 2, 0.1, 0.065, 0.0, 15.0, 0.0, 0.0] for a, b in pairs
    ]
    s["devices"] = [
        dict(id=f"house{i}", bus=i + 2, kind="load", p_mw=4 / count, q_mvar=1 / count)
        for i in range(count)
    ]
    s["devices"] += [
        dict(
            id=f"roof{i}", bus=i + 2, kind="solar", p_mw=20 / count, q_mvar=7 / count, profile="sun"
        )
        for i in range(0, count, 2)
    ]
    return s


def voltages(s, v):
    """With the plants off, by a sparse power flow."""
    rows, n = np.array(s["branches"]), len(s["buses"])
    places = np.tile(np.arange(len(rows)), 2), np.r_[rows[:, 0], rows[:, 1]].astype(int) - 1
    ends = sparse.coo_array((np.repeat([1.0, -1.0], len(rows)), places)).tocsc()[:, 1:]
    factors = splu((ends.T @ sparse.diags_array(1 / (rows[:, 2] + 1j * rows[:, 3])) @ ends).tocsc())
    power, found = np.full(n - 1, -(4 + 1j) / (n - 1) / s["base"]), np.full(n - 1, v, complex)
    for _ in range(50):
        found = v + factors.solve((power / found).conj())
    return abs(found)


def test(folder, is_control):
    s = street_grid(25 if is_control else 40)
    lowest, highest = voltages(s, 1.01).min(), voltages(s, 1.03).max()
    if not 0.98 < lowest < highest < 1.04:
        raise NoVerdict("the grid is not lightly loaded")
    code, text = summarize(s, folder)
    return (
        code != 0,
        f"{len(s['buses'])} buses, all within {lowest:.3f} and {highest:.3f} pu with the plants off: {text}",
    )


main(test)
