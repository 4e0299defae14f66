"""Lines and transformers.

PowSyBl has one form for all: an ideal ratio at side 1, a shunt, the impedance and another shunt.
MATPOWER's is the same, but its two shunts are equal and lose nothing. The rest goes to the buses.
"""

import cmath
import math

from .case import BASE_MVA, Branch, Bus, Case, Range
from .ratings import Ratings
from .source import Row, Source
from .topology import Topology, is_connected

ROUNDING = 1e-9


def add_all(source: Source, topology: Topology, case: Case) -> None:
    ratings = Ratings(source)
    for it in source.rows("lines") + source.rows("2_windings_transformers"):
        ends = topology.at(it, "1"), topology.at(it, "2")
        sides = {"ONE": ends[0].kv, "TWO": ends[1].kv}
        rated = ratings.of(it["id"], sides, it.get("rated_s", math.nan))
        _add(case, it, ends, ("1", "2"), _winding(it, "") if "rho" in it else _line(it), rated)
    for it in source.rows("3_windings_transformers"):
        star = topology.inside(it["id"], it["name"], it["rated_u0"])
        for n, side in ("1", "ONE"), ("2", "TWO"), ("3", "THREE"):
            bus = topology.at(it, n)
            rated = ratings.of(it["id"], {side: bus.kv}, it[f"rated_s{n}"])
            _add(case, it, (bus, star), (n, None), _winding(it, n), rated)
    for it in source.rows("boundary_lines"):
        bus = topology.at(it)
        figures = _balanced(complex(it["g"], it["b"]), complex(it["r"], it["x"]), 0)
        rated = ratings.of(it["id"], {"NONE": bus.kv})
        _add(case, it, (bus, boundary(topology, it)), ("", None), figures, rated)


def boundary(topology: Topology, line: Row) -> Bus:
    """Where a boundary line ends. The two halves of a tie line share it."""
    return topology.inside(line["tie_line_id"] or line["id"], line["name"], topology.at(line).kv)


# The ratio, a shunt, the impedance and a shunt, in siemens and ohms.
Figures = tuple[complex, complex, complex, complex]


def _line(it: Row) -> Figures:
    first, second = (complex(it[f"g{n}"], it[f"b{n}"]) for n in "12")
    return _balanced(first, complex(it["r"], it["x"]), second)


def _balanced(first: complex, impedance: complex, second: complex) -> Figures:
    """The same two-port, with the ratio that makes its shunts nearly equal."""
    if first == second or not impedance:
        return 1, first, impedance, second
    near, far = first + 1 / impedance, second + 1 / impedance
    ratio = math.sqrt(abs(near / far))
    impedance *= ratio
    return ratio, near / ratio**2 - 1 / impedance, impedance, far - 1 / impedance


def _winding(it: Row, n: str) -> Figures:
    r, x, g, b = (it[f"{name}{n}_at_current_tap"] for name in "rxgb")
    return cmath.rect(it[f"rho{n}"], math.radians(it[f"alpha{n}"])), complex(g, b), complex(r, x), 0


def _add(
    case: Case,
    row: Row,
    ends: tuple[Bus, Bus],
    sides: tuple[str, str | None],
    figures: Figures,
    ratings: Range,
) -> None:
    """An end with no side is inside the equipment."""
    base_ohm = ends[1].kv ** 2 / BASE_MVA
    tap = ends[1].kv / (figures[0] * ends[0].kv)
    tap = 1 if abs(tap - 1) < ROUNDING else tap
    impedance = figures[2] / base_ohm
    shunts = [figures[1] * base_ohm, figures[3] * base_ohm]
    closed = [it is None or is_connected(row, it) for it in sides]
    first, second = (
        cmath.nan if it is None else complex(row[f"p{it}"], row[f"q{it}"]) for it in sides
    )
    # What both ends have goes out of service with the branch.
    shared = sorted([shunts[0].imag, shunts[1].imag, 0])[1]
    branch = Branch(row["id"], row["name"], ends, all(closed), impedance, 2 * shared, tap, ratings)
    branch.solved = first, second
    case.branches.append(branch)
    for near, scale in enumerate((BASE_MVA / abs(tap) ** 2, BASE_MVA)):
        if all(closed):
            branch.at_buses[near] = scale * (shunts[near] - 1j * shared)
        elif closed[near]:
            # Open at its far end, it still charges from this one.
            far = shunts[1 - near]
            branch.at_buses[near] = scale * (shunts[near] + far / (1 + far * impedance))
            if sides[1] is not None:
                case.merged.add(row["id"])
        if abs(branch.at_buses[near]) > ROUNDING:
            ends[near].shunt += branch.at_buses[near]
