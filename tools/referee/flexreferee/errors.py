"""Replays a dispatch under the stated forecast errors that hurt its tightest limits most."""

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

from .area import Area
from .network import Complexes, Floats
from .powerflow import PowerFlow

# In each period, the limits of each kind whose worst error is estimated, and those then solved.
ESTIMATED, SOLVED = 24, 2


def worst_excesses(area: Area, flow: PowerFlow, outputs: Complexes, voltages: Complexes) -> Floats:
    """As (periods, 3): the most that an error takes a floor, a ceiling and a rating beyond."""
    network, injections = area.network, area.injections(outputs)
    factors = splu(network.admittance()[1:, 1:].tocsc())
    buses = sparse.eye_array(network.size, format="csr")[1:]
    ends, ratings = sparse.vstack(network.end_admittances()).tocsr(), np.tile(network.rating, 2)
    kinds = [(buses, network.v_min[1:], -1), (buses, network.v_max[1:], 1), (ends, ratings, 1)]
    lacks = area.shortfalls(outputs)[:, 1:]
    found = np.full((len(outputs), len(kinds)), -np.inf)
    for period, own in enumerate(voltages):
        for kind, (rows, limits, sign) in enumerate(kinds if np.isfinite(own).all() else []):
            values = rows @ own
            near = np.argsort(-sign * abs(values) / np.maximum(limits, 1e-9))[:ESTIMATED]
            responses = factors.solve(rows[near][:, 1:].toarray().T.astype(complex), "T").T
            turns = sign * np.exp(-1j * np.angle(values[near]))
            slopes = turns[:, None] * responses / own[1:].conj()
            errors = area.load_errors[period, 1:] * np.exp(1j * np.angle(slopes))
            errors -= lacks[period] * (slopes.real < 0)
            errors += area.surpluses[period, 1:] * (slopes.real > 0)
            gains = (slopes * errors.conj()).real.sum(axis=1)
            worst = np.argsort(sign * (limits - abs(values))[near] - gains)[:SOLVED]
            cases = injections[period] + np.pad(errors[worst], ((0, 0), (1, 0)))
            beyond = sign * (abs(rows @ flow.solve(cases, own[0].real).T).T - limits)
            found[period, kind] = np.where(np.isnan(beyond), np.inf, beyond).max()
    return found
