"""Shows that an area is feasible, by power flows alone, so that a refusal of it is false."""

import numpy as np
from numpy.typing import NDArray

from .area import Area
from .network import Complexes, Floats
from .powerflow import PowerFlow
from .replay import at_rest

Flags = NDArray[np.bool_]

# The shares of their forecasts round which plants are tried.
SHARES = (0.45, 0.1, 0.8)
ROUNDS = 4
# Each end of the band may miss their one exchange by this share of the day's largest.
TOLERANCE = 0.002
# The corners of the square round a load's disc of error.
CORNERS = (1 + 1j, 1 - 1j, -1 + 1j, -1 - 1j)


def _keeps_limits(area: Area, flow: PowerFlow, outputs: Complexes, voltage: float) -> Flags:
    network, followers = area.network, area.followers
    is_kept, offered = np.ones(len(outputs), dtype=bool), followers.offered(outputs)
    weather = np.hstack([np.zeros((len(outputs), len(followers.flexible))), followers.fixed_error])
    for corner in CORNERS:
        misses = corner.real * weather + 0j
        errors = corner * area.load_errors + corner.real * area.surpluses
        injections = area.injections(outputs) + errors + followers.at_buses(misses)
        voltages = flow.settle(injections, voltage, followers, offered + misses)[0]
        sizes = abs(voltages[:, 1:])
        is_kept &= ((network.v_min[1:] <= sizes) & (sizes <= network.v_max[1:])).all(axis=1)
        is_kept &= (flow.currents(voltages) <= network.rating).all(axis=1)
    return is_kept


def _spread(wanted: Floats, room: Floats) -> Floats:
    """Shares each period's change among the devices, as far as their room allows."""
    return room * np.clip(wanted / np.maximum(room.sum(axis=1), 1e-12), -1, 1)[:, None]


def _holds(area: Area, flow: PowerFlow, share: float) -> Flags:
    """The ends of the band move the plants in opposite ways, until they make one exchange."""
    devices, followers = area.devices, area.followers
    is_plant = ~(devices.is_battery | devices.is_charger)
    # A plant that is asked for no more than its firm power has no forecast error.
    firm = (1 - area.solar_error) * devices.p_max * is_plant
    middle = (share * firm + devices.plan * devices.is_charger).astype(complex)
    p_room = min(share, 1 - share) * firm
    circle = np.sqrt(np.maximum(devices.s_max**2 - firm**2, 0))
    q_room = np.minimum(devices.q_max, circle) * is_plant
    q_room[:, followers.flexible] = 0.0
    wanted = np.zeros(len(firm), dtype=complex)
    for _ in range(ROUNDS):
        move = _spread(wanted.real, p_room) + 1j * _spread(wanted.imag, q_room)
        ends = list(zip((middle - move, middle + move), (area.band[0], area.band[-1]), strict=True))
        low, high = (at_rest(area, flow, *end)[1] for end in ends)
        miss = np.nan_to_num(high - low, nan=np.inf) / 2
        is_held = abs(miss) <= TOLERANCE * np.nanmax(abs(low), initial=0.0)
        if is_held.all():
            break
        wanted += np.where(np.isfinite(miss), miss, 0)
    return is_held & _keeps_limits(area, flow, *ends[0]) & _keeps_limits(area, flow, *ends[1])


def feasible_periods(area: Area) -> Flags:
    """Where plants alone, with batteries idle, keep every limit and one exchange across the band.

    Limits are kept under the stated errors. It tries few dispatches, so a period that it doesn't
    show feasible may yet be so.
    """
    flow, found = PowerFlow(area.network), np.zeros(len(area.times), dtype=bool)
    for share in SHARES:
        found |= _holds(area, flow, share)
        if found.all():
            break
    return found
