"""One period's AC optimal power flow by SLSQP, for small cases with quadratic costs. Callers check its answer with `replay`."""

import warnings

import numpy as np
from scipy.optimize import minimize

from .transmission import PMAX, PMIN, QMAX, QMIN, RATE, VMAX, VMIN

BASE = 100


def solve(day, period, exchanges, voltages, generation, near=None, radius=0.09, slack_mva=-1e-5):
    """Starts from these voltages and outputs, and keeps within `radius` (rad and pu) of the voltages `near`."""
    bus, gen, branch = (day.case[name] for name in ("bus", "gen", "branch"))
    n, g, on = len(bus), len(gen), day.on("generator")
    y, y_from, y_to, f, t = day.admittances()
    y, y_from, y_to = (it.toarray() / BASE for it in (y, y_from, y_to))
    demand, feeds = day.demand(period, exchanges) / BASE, np.zeros((n, g))
    feeds[day.places(gen[:, 0]), np.arange(g)] = 1
    rated = (branch[:, RATE] > 0) & day.on("branch")
    ratings = (branch[rated, RATE] + slack_mva) / BASE
    low = np.r_[np.full(n, -9.0), bus[:, VMIN], on * gen[:, PMIN] / BASE, on * gen[:, QMIN] / BASE]
    high = np.r_[np.full(n, 9.0), bus[:, VMAX], on * gen[:, PMAX] / BASE, on * gen[:, QMAX] / BASE]
    if near is not None:
        centre = np.r_[np.angle(near), abs(near)]
        low[: 2 * n], high[: 2 * n] = (
            np.maximum(low[: 2 * n], centre - radius),
            np.minimum(high[: 2 * n], centre + radius),
        )

    def powers(x, admittance, at):
        """What enters at these buses, and its derivatives by angle and by size."""
        unit = np.exp(1j * x[:n])
        u = x[n : 2 * n] * unit
        own, across = (
            (admittance @ u).conj()[:, None] * np.eye(n)[at],
            u[at][:, None] * admittance.conj(),
        )
        return own @ u, np.c_[1j * (own * u - across * u.conj()), own * unit + across * unit.conj()]

    def balance(x):
        power, slopes = powers(x, y, np.arange(n))
        lacking, slopes = (
            power + demand - feeds @ (x[2 * n : -g] + 1j * x[-g:]),
            np.c_[slopes, -feeds, -1j * feeds],
        )
        return np.r_[lacking.real, lacking.imag], np.r_[slopes.real, slopes.imag]

    def room(x):
        ends = [
            powers(x, admittance[rated], at[rated]) for admittance, at in ((y_from, f), (y_to, t))
        ]
        slopes = np.vstack(
            [-2 * (s.conj()[:, None] * by).real / ratings[:, None] for s, by in ends]
        )
        return np.concatenate([ratings - abs(s) ** 2 / ratings for s, _ in ends]), np.c_[
            slopes, np.zeros((len(slopes), 2 * g))
        ]

    terms = day.case["gencost"][:, 4:6] * on[:, None]
    terms = terms / (BASE * max(1, abs(terms[:, 1]).max()))

    def cost(x):
        p, slopes = BASE * x[2 * n : -g], np.zeros(len(x))
        slopes[2 * n : -g] = BASE * (2 * terms[:, 0] * p + terms[:, 1])
        return (terms[:, 0] * p * p + terms[:, 1] * p).sum(), slopes

    start = np.clip(
        np.r_[np.angle(voltages), abs(voltages), generation.real / BASE, generation.imag / BASE],
        low,
        high,
    )
    rules = [
        {"type": kind, "fun": lambda x, it=it: it(x)[0], "jac": lambda x, it=it: it(x)[1]}
        for kind, it in (("eq", balance), ("ineq", room))
    ]
    with warnings.catch_warnings(action="ignore"):
        x = minimize(
            cost,
            start,
            jac=True,
            bounds=list(zip(low, high)),
            constraints=rules,
            method="SLSQP",
            options={"maxiter": 200, "ftol": 1e-11},
        ).x
    return x[n : 2 * n] * np.exp(1j * x[:n]), BASE * (x[2 * n : -g] + 1j * x[-g:])
