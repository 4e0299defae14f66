"""A made-up mesh with a weak path across it. It has a lawful dispatch, and local optima that aren't lawful."""

import numpy as np

from . import transmission
from .script import HERE, Stuck
from .secure_exchange import Exchange, state


def mesh():
    return transmission.parse((HERE / "bypass.m").read_text())


def replayed(case, voltages, outputs):
    """Six decimals of voltage are 0.2 MVA across the path's coupler, so the balance gives the lost digits back."""
    day = transmission.Day(case, {"none": case["bus"][0, 0]}, [1])

    def replay(millionths):
        return day.replay(0, {"none": [0]}, voltages + 1e-6 * millionths.view(complex), outputs)

    size = 2 * len(voltages)
    first = replay(np.zeros(size))
    slopes = np.array([(replay(it).lacking - first.lacking).view(float) for it in np.eye(size)])
    # Outputs are rounded too, and must not move what the balance barely depends on.
    lost = np.linalg.lstsq(slopes.T, -first.lacking.view(float), rcond=1e-3)[0]
    return replay(lost) if abs(lost).max() < 1 else first


def first_schedule_is_lawful(case, extend):
    """`extend` turns the voltages and outputs of the mesh alone into those of `case`."""
    x = Exchange(periods=1)
    x.begin({"transmission.m": transmission.text(case)})
    first = replayed(case, *(it[0] for it in state(x.schedule())))
    x.give("transmission.m", transmission.text(mesh()))
    known = replayed(case, *extend(*(it[0] for it in state(x.schedule()))))
    if not known.is_lawful():
        raise Stuck("no lawful dispatch is known")
    return first.is_lawful(), (
        f"on {len(case['bus'])} buses with a lawful dispatch, the schedule has {first.overload_mva:.2f} MVA "
        f"of overload, {first.unserved_mva:.2f} MVA unserved and {first.voltage_excess_pu:.4f} pu of excess"
    )
