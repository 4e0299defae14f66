"""Replays a dispatch under the stated forecast errors that hurt its tightest limits most."""

import numpy as np
from scipy import sparse

from .area import Area
from .network import Complexes, Floats
from .powerflow import PowerFlow

# In each period, the limits of each kind whose worst error is estimated, and those then solved.
ESTIMATED, SOLVED = 24, 2
FEEDBACK_ROUNDS = 12


def follower_errors(area: Area, p: Floats, period: int) -> Complexes:
    """Each of `Area.follower_misses`, with the change in Q that Q(P) makes of it."""
    followers, misses = area.followers, area.follower_misses(p, period)
    offered = followers.offered(p[None].astype(complex), period).real
    return misses + 1j * (followers.q_of_p.at(offered + misses) - followers.q_of_p.at(offered))


class _Period:
    """One period's solution. A *slope* s says that giving x more moves a limit by Re(s conj(x))."""

    def __init__(self, area: Area, period: int, outputs: Complexes, voltages: Complexes) -> None:
        followers = area.followers
        self._area, self._period, self._voltages = area, period, voltages
        self._lacks = area.shortfalls(outputs.real, period)
        self._changes = follower_errors(area, outputs.real, period)
        offered = followers.offered(outputs[None], period)
        own = followers.voltage_slopes(offered, np.abs(voltages[None, followers.bus]))
        self._pushes = followers.at_buses(own)[0]

    def with_feedback(self, flow: PowerFlow, slopes: Complexes) -> Complexes:
        """The slopes once Q(U) and P(U) have answered the voltages' change."""
        if not self._pushes.any():
            return slopes
        voltages, found, share = self._voltages, slopes, flow.damping(self._area.followers)
        for _ in range(FEEDBACK_ROUNDS):
            rows = (found * self._pushes.conj()).real * voltages.conj() / abs(voltages)
            found = found + share * (slopes + flow.sensitivities(rows) / voltages.conj() - found)
        return found

    def worst(self, slopes: Complexes) -> tuple[Complexes, Complexes]:
        """For each row of slopes, the worst error at each bus, and that of each follower."""
        area, period = self._area, self._period
        errors = area.load_errors[period] * np.exp(1j * np.angle(slopes))
        errors -= self._lacks * (slopes.real < 0)
        errors += area.surpluses[period] * (slopes.real > 0)
        gains = (slopes[:, None, area.followers.bus] * self._changes.conj()).real
        return errors, np.take_along_axis(self._changes, gains.argmax(axis=1), axis=0)


def worst_excesses(area: Area, flow: PowerFlow, outputs: Complexes, voltages: Complexes) -> Floats:
    """As (periods, 3): the most that an error takes a floor, a ceiling and a rating beyond."""
    network, followers = area.network, area.followers
    injections, offered = area.injections(outputs), followers.offered(outputs)
    buses = sparse.eye_array(network.size, format="csr")[1:]
    ends, ratings = sparse.vstack(network.end_admittances()).tocsr(), np.tile(network.rating, 2)
    kinds = [(buses, network.v_min[1:], -1), (buses, network.v_max[1:], 1), (ends, ratings, 1)]
    found = np.full((len(outputs), len(kinds)), -np.inf)
    for period in np.flatnonzero(np.isfinite(voltages).all(axis=1)):
        own, chosen = voltages[period], []
        state = _Period(area, int(period), outputs[period], own)
        for rows, limits, sign in kinds:
            values = rows @ own
            near = np.argsort(-sign * abs(values) / np.maximum(limits, 1e-9))[:ESTIMATED]
            turns = sign * np.exp(-1j * np.angle(values[near]))
            responses = flow.sensitivities(rows[near].toarray().astype(complex))
            slopes = turns[:, None] * responses / own.conj()
            errors, misses = state.worst(slopes)
            gains = (slopes * (errors + followers.at_buses(misses)).conj()).real.sum(axis=1)
            chosen.append(slopes[np.argsort(sign * (limits - abs(values))[near] - gains)[:SOLVED]])
        errors, misses = state.worst(state.with_feedback(flow, np.vstack(chosen)))
        cases = injections[period] + errors + followers.at_buses(misses)
        solved = flow.settle(cases, own[0].real, followers, offered[period] + misses)[0]
        for kind, (rows, limits, sign) in enumerate(kinds):
            beyond = sign * (abs(rows @ solved.T).T - limits)
            found[period, kind] = np.where(np.isnan(beyond), np.inf, beyond).max()
    return found
