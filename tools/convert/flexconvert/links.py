"""DC links. Each is one `dcline`, so that what one end gives, the other takes."""

import math

from . import notice
from .capability import Curves
from .case import Case, DcLine, Range
from .injections import given
from .source import Row, Source
from .topology import Topology, is_connected


def add_all(source: Source, topology: Topology, case: Case) -> None:
    classic = source.by_id("lcc_converter_stations")
    stations = classic | source.by_id("vsc_converter_stations")
    curves, allowed = Curves(source), source.extension("hvdcOperatorActivePowerRange")
    held = []
    for it in source.rows("hvdc_lines"):
        first, second = (stations[it[f"converter_station{n}_id"]] for n in "12")
        if first["id"] in classic:
            # Its Q follows its P, which a `dcline` can't say.
            held.append(it["name"] or it["id"])
            if it["converters_mode"].startswith("SIDE_1_INVERTER"):
                first, second = second, first
            sent = it["target_p"]
            p_range, lost = (sent, sent), _lost_share(it, first, second, sent)
            q_ranges = _absorbed(first, sent), _absorbed(second, sent * (1 - lost))
        else:
            ways = (
                allowed.get(it["id"], {}).get(f"opr_from_cs{a}_to_cs{b}", math.inf)
                for a, b in ((2, 1), (1, 2))
            )
            back, forth = (min(it["max_p"], way) for way in ways)
            most = max(back, forth)
            p_range, lost = (-back, forth), _lost_share(it, first, second, most)
            q_ranges = curves.always(first, (-most, most)), curves.always(second, (-most, most))
        ends, powers = (topology.at(first), topology.at(second)), (given(first), given(second))
        is_live = is_connected(first) and is_connected(second)
        idle = source.idle_losses_mw.get(it["id"], 0)
        case.dc_lines.append(
            DcLine(it["id"], it["name"], ends, is_live, powers, p_range, q_ranges, idle, lost)
        )
        case.merged.update(end["id"] for end in (first, second))
    notice("These classic DC links keep their saved power all day", held)


def _lost_share(link: Row, first: Row, second: Row, sent_mw: float) -> float:
    """Exact at `sent_mw`, and too high below it."""
    rectified = 1 - first["loss_factor"] / 100
    carried = 1 - link["r"] * sent_mw * rectified / link["nominal_v"] ** 2
    return float(1 - rectified * carried * (1 - second["loss_factor"] / 100))


def _absorbed(station: Row, mw: float) -> Range:
    q = -abs(mw * math.tan(math.acos(station["power_factor"])))
    return q, q
