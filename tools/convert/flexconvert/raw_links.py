"""A RAW file's DC links. The importer makes up their ratings, losses and reactive power."""

import math

from . import Refusal, notice
from .records import Line, Record
from .source import Source

# A `dcline` has a box of P and Q, which must fit in a converter's circle. P keeps this much.
LEAST_POWER_FACTOR = 0.95


def read_vsc(record: Record, key: str, buses: dict[float, Line], source: Source) -> None:
    network, link, ends = source.network, source.by_id("hvdc_lines")[key], record[1:]
    kv = next((it.number("DCSET") for it in ends if it.number("TYPE") == 1), link["nominal_v"])
    network.update_hvdc_lines(id=key, nominal_v=kv)
    most = []
    for side, end in zip("12", ends, strict=True):
        station, at = link[f"converter_station{side}_id"], end.number
        network.update_vsc_converter_stations(id=station, loss_factor=100 * at("BLOSS") / kv)
        if not at("TYPE") or buses[at("IBUS")].number("IDE") == 4:
            network.update_vsc_converter_stations(id=station, connected=False)
        by_current = math.sqrt(3) * buses[at("IBUS")].number("BASKV") * at("IMAX") / 1000
        if stated := [it for it in (at("SMAX"), by_current) if it]:
            room = min(stated) * math.sqrt(1 - LEAST_POWER_FACTOR**2)
            low, high = (max(-room, min(it, room)) for it in (at("MINQ", -9999), at("MAXQ", 9999)))
            network.create_minmax_reactive_limits(id=station, min_q=low, max_q=high)
            most.append(math.sqrt(min(stated) ** 2 - max(-low, high) ** 2))
    if most:
        network.update_hvdc_lines(id=key, max_p=min(most))
    else:
        notice(
            f"This link states no rating, and gets {link['max_p']:g} MW from its saved flow", [key]
        )
    idle_kw = sum(max(it.number("ALOSS"), it.number("MINLOSS")) for it in ends)
    source.idle_losses_mw[key] = idle_kw / 1000


def read_classic(record: Record, key: str, buses: dict[float, Line], source: Source) -> None:
    (first, *ends), link = record, source.by_id("hvdc_lines")[key]
    try:
        ka, kvs = _direct_current(first)
        factors = [
            _power_factor(end, buses[end.number("IBUS")], ka, kv, sign)
            for end, kv, sign in zip(ends, kvs, (1, -1), strict=True)
        ]
    except (ValueError, ZeroDivisionError):
        raise Refusal(f"line {first.place}: the DC line has no operating point") from None
    source.network.update_hvdc_lines(id=key, target_p=ka * kvs[0], nominal_v=kvs[0])
    for side, factor in zip("12", factors, strict=True):
        source.network.update_lcc_converter_stations(
            id=link[f"converter_station{side}_id"], power_factor=factor
        )


def _direct_current(line: Line) -> tuple[float, list[float]]:
    """In kA, with the rectifier's and the inverter's kV. VSCHD is held RCOMP from the inverter."""
    held, order = line.number("VSCHD"), line.number("SETVL")
    ohms = line.number("RDC") - line.number("RCOMP"), -line.number("RCOMP")
    if line.number("STAT") == 2:
        ka = abs(order) / 1000
    else:
        # A negative order is the inverter's power.
        ka = 2 * abs(order) / (held + math.sqrt(held**2 + 4 * ohms[order < 0] * abs(order)))
    return ka, [held + it * ka for it in ohms]


def _power_factor(end: Line, bus: Line, ka: float, kv: float, sign: int) -> float:
    """Of the fundamental, at the saved voltage and tap, with the angle kept in its range."""
    at = end.number
    valves = kv / at("NB") + sign * 2 * at("RC") * ka
    drop = 3 / math.pi * at("XC") * ka
    ac = bus.number("VM", 1) * at("EBAS") * at("TR", 1) / at("TAP", 1)
    least, most = (math.cos(math.radians(at(it))) for it in ("ANMX", "ANMN"))
    cosine = min(most, max(least, (valves + drop) / (3 * math.sqrt(2) / math.pi * ac)))
    if not drop:
        return cosine
    start, stop = math.acos(cosine), math.acos(cosine * (valves - drop) / (valves + drop))
    p = math.cos(2 * start) - math.cos(2 * stop)
    return p / math.hypot(p, 2 * (stop - start) + math.sin(2 * start) - math.sin(2 * stop))
