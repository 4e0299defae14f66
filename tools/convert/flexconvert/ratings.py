"""A branch's ratings in MVA: the least of all that its source states."""

import math
from collections import defaultdict

from .case import Range
from .source import Row, Source

# Only the next schedule relieves a branch after a contingency.
PERIOD_S = 900
PERMANENT = -1
# PowSyBl writes the largest float for no limit.
UNLIMITED = 1e9


class Ratings:
    def __init__(self, source: Source) -> None:
        self._stated = source.ratings
        self._limits: dict[tuple[str, str], list[Row]] = defaultdict(list)
        for it in source.rows("loading_limits", show_inactive_sets=True):
            if 0 < it["value"] < UNLIMITED:
                self._limits[it["element_id"], it["side"]].append(it)

    def of(self, key: str, kilovolts: dict[str, float], plate_mva: float = math.nan) -> Range:
        """`kilovolts` has each side that the branch stands for."""
        for side in ("", *kilovolts):
            if (key, side) in self._stated:
                return self._stated[key, side]
        pairs = [it for side, kv in kilovolts.items() for it in self._pairs(key, side, kv)]
        if not pairs:
            return (plate_mva, 0) if plate_mva > 0 else (0, 0)
        return min(it[0] for it in pairs), min(it[1] for it in pairs)

    def _pairs(self, key: str, side: str, kv: float) -> list[Range]:
        """One for each set and unit. If the source selects no set, all of them count."""
        limits = self._limits[key, side]
        sets: dict[tuple[str, str], dict[int, float]] = defaultdict(dict)
        for it in [it for it in limits if it["selected"]] or limits:
            scale = math.sqrt(3) * kv / 1000 if it["type"] == "CURRENT" else 1
            sets[it["group_name"], it["type"]][it["acceptable_duration"]] = scale * it["value"]
        pairs = []
        for values in sets.values():
            lasting = values.get(PERMANENT, min(values.values()))
            brief = [mva for seconds, mva in values.items() if seconds >= PERIOD_S]
            pairs.append((lasting, max([lasting, *brief])))
        return pairs
