"""The counter-examples of journal/comparison-proof-review.md that need no power flow."""

import numpy as np
from plant import Array


def response(gain: Array, moved: Array) -> Array:
    """What straight curves with that loop gain add to the voltages, when u has moved."""
    return np.asarray(-np.linalg.solve(np.eye(len(moved)) + gain, gain @ moved))


def shared_reactances(ends: list[tuple[int, int]], z: Array) -> Array:
    incidence = np.zeros((len(ends), np.max(ends) + 1))
    for row, pair in zip(incidence, ends, strict=True):
        row[list(pair)] = 1, -1
    return np.asarray(np.linalg.inv(((incidence.T / z) @ incidence)[1:, 1:]).imag)


def a_negative_reactance() -> None:
    curve = np.array([1, 0, -1])
    y = 2 * -0.1 * curve
    assert (np.clip(-10 * y, -1, 1) == curve).all(), "all three are states of rest"


def caps_and_curves_together() -> None:
    r, x = np.array([[0, 0], [0, 0.05]]), np.full((2, 2), 0.05)
    p, q = np.array([0, 1]), np.array([0, -0.5])
    bound = 2 * (r @ p + x @ q)
    assert q[1] >= -10 * bound[1] - 1e-12 and bound[0] < 0, "yet the true y is 0"


def a_ring() -> None:
    x = shared_reactances([(0, 1), (0, 2), (1, 2)], np.array([1, 1, 1j]))
    assert np.allclose(x, [[0.2, -0.2], [-0.2, 0.2]])


def a_voltage_moves_twice_as_far() -> None:
    moved = np.array([-1, 1])
    y = response(np.array([[1, 1], [1, 2]]) * [1e6, 0], moved)
    assert np.isclose((moved + y)[1], 2)


def a_regulator_amplifies() -> None:
    """Bus 2 hangs behind a regulator at bus 1, on a tenth of the reactance in front of that."""
    y = response(np.array([[10, 10], [0, 1]]) * [0, 1e6], np.array([0, 1]))
    assert np.allclose(y, [-10, -1])


def random_rings() -> None:
    """Twelve branches, each with an r/x of 0.7 or 2.5."""
    draw, found = np.random.default_rng(0), []
    ends = [(it, (it + 1) % 12) for it in range(12)]
    for _ in range(500):
        angles = np.arctan(1 / draw.choice([0.7, 2.5], 12))
        z, slopes = draw.uniform(0.3, 1, 12) * np.exp(1j * angles), draw.random(12)[1:]
        true, compared = shared_reactances(ends, z), shared_reactances(ends, 1j * z.imag)
        share = (abs(true - compared) @ slopes).max() / (abs(true) @ slopes).max()
        found.append((share, np.triu(np.linalg.inv(true), 1).max() > 1e-9))
    shares, fails = np.array(found).T
    print(f"{fails.mean():.0%} of rings are no comparison network. The rest is", end=" ")
    print(f"{np.median(shares):.0%} of the gain at the median, and {shares.max():.0%} at most.")


if __name__ == "__main__":
    a_negative_reactance()
    caps_and_curves_together()
    a_ring()
    a_voltage_moves_twice_as_far()
    a_regulator_amplifies()
    random_rings()
