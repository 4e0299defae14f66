"""Fits MATPOWER's capability curve, a box cut by two lines, inside a curve of any shape."""

from collections import defaultdict
from itertools import combinations, product

import numpy as np
from numpy.typing import NDArray

from . import Refusal, notice
from .case import Range
from .source import Row, Source

Array = NDArray[np.float64]
# PowSyBl writes the largest float for no limit.
LARGEST = 1e6
# PSS/E's default, which other formats have copied.
UNSTATED_MVAR = 9999


class Curves:
    def __init__(self, source: Source) -> None:
        self._saved = source.saved_mvar
        self._points: dict[str, list[list[float]]] = defaultdict(list)
        for it in source.rows("reactive_capability_curve_points"):
            self._points[it["id"]].append([it["p"], it["min_q"], it["max_q"]])

    def _corners(self, row: Row, p_range: Range) -> tuple[Array, Array, Array]:
        """P, and the least and most Q there."""
        points = sorted(self._points[row["id"]]) or [[0, *_box(row, self._saved)]]
        p, low, high = np.clip(points, -LARGEST, LARGEST).T
        least, most = np.clip(p_range, -LARGEST, LARGEST)
        at = np.unique(np.clip([*p, least, most], least, most))
        return at, np.interp(at, p, low), np.interp(at, p, high)

    def always(self, row: Row, p_range: Range) -> Range:
        """The range of Q that it has at every P."""
        _, low, high = self._corners(row, p_range)
        return low.max(), high.min()

    def fitted(self, row: Row, p_range: Range) -> tuple[Range, tuple[float, ...]]:
        """The range of Q, and PC1 to QC2MAX."""
        p, low, high = self._corners(row, p_range)
        if not np.ptp(low) and not np.ptp(high):
            return (low[0], high[0]), (0,) * 6
        pairs = product(_below(p, -low), _below(p, high))
        for (below, floor, under), (above, ceiling, over) in sorted(
            pairs, key=lambda it: -it[0][0] - it[1][0]
        ):
            # Edges that cross would rule out the outputs beyond.
            if (np.minimum(over, ceiling) + np.minimum(under, floor) >= -1e-9).all():
                if below + above < np.trapezoid(high - low, p) / 2:
                    notice("Straight edges keep under half of this capability curve", [row["id"]])
                ends = np.minimum(-under, over), over
                return (-floor, ceiling), (p[0], p[-1], *(it[at] for at in (0, -1) for it in ends))
        raise Refusal(f"no straight edges fit inside the capability curve of {row['id']}")


def _box(row: Row, saved_mvar: dict[str, float]) -> Range:
    """On a side with no limit, it is counted on for no more Q than it is saved with."""
    low, high = row["min_q"], row["max_q"]
    ordered = 0 if row.get("voltage_regulator_on") else row["target_q"]
    saved = saved_mvar.get(row["id"], ordered if np.isnan(row["q"]) else -row["q"])
    return (
        low if low > -UNSTATED_MVAR else min(saved, 0, high),
        high if high < UNSTATED_MVAR else max(saved, 0, low),
    )


def name_unstated(source: Source) -> None:
    unstated = [
        it["name"] or it["id"]
        for table in ("generators", "batteries", "vsc_converter_stations")
        for it in source.rows(table)
        if it["connected"] and max(-it["min_q"], it["max_q"]) >= UNSTATED_MVAR
    ]
    notice("These lack a limit on Q, and give at most their saved Q until you state it", unstated)


def _below(p: Array, q: Array) -> list[tuple[float, float, Array]]:
    """Each ceiling and line whose lesser stays below the curve, after the area that it keeps."""
    found = [(q.min() * np.ptp(p), q.min(), np.full_like(q, q.min()))]
    for a, b in combinations(range(len(p)), 2):
        if slope := (q[b] - q[a]) / (p[b] - p[a]):
            line = q[a] + slope * (p - p[a])
            for ceiling in sorted(q, reverse=True):
                at = np.sort([*p, np.clip(p[a] + (ceiling - q[a]) / slope, p[0], p[-1])])
                kept = np.minimum(np.interp(at, p, line), ceiling)
                if (kept <= np.interp(at, p, q) + 1e-9).all():
                    found.append((float(np.trapezoid(kept, at)), ceiling, line))
                    break
    return found
