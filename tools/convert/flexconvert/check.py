"""Holds the case against its source: the same equipment in service, and the same flows."""

import cmath
from collections import defaultdict

from . import Refusal, notice, some
from .case import BASE_MVA, Branch, Bus, Case
from .source import Source
from .topology import groups

# Ten times what PowSyBl's power flow leaves unbalanced at a bus.
TOLERANCE_MVA = 0.1


def refuse_unmodelled(source: Source) -> None:
    for table, what in ("dc_nodes", "a detailed DC grid"), ("voltage_angle_limits", "angle limits"):
        if found := list(source.by_id(table)):
            raise Refusal(f"the case has no place for {what}: {some(found)}")


def count(source: Source, case: Case) -> None:
    live = {it["element_id"] for it in source.rows("terminals") if it["bus_id"]}
    off = {it["element_id"] for it in source.rows("terminals")} - live
    kept = {it.id for it in case.branches if it.is_live} | {
        it.id for it in case.generators if it.is_live
    }
    if lost := sorted(live - kept - case.merged):
        raise Refusal(f"the case has no place for {some(lost)}")
    if revived := sorted(kept & off):
        raise Refusal(f"the case would put {some(revived)} in service")
    print(f"The case has all {len(live)} elements that are in service.")


def compare_flows(case: Case, slacks: set[Bus]) -> None:
    """At the source's voltages, each branch must carry the source's flow, and each bus balance."""
    live = [it for it in case.branches if it.is_live]
    for branch in live:
        _find_inner_voltage(branch)
    surplus = _surpluses(case)
    errors: list[tuple[float, str]] = []
    unsolved = []
    for branch in live:
        first, second = (it.voltage for it in branch.ends)
        if first is None or second is None:
            unsolved.append(branch.id)
            continue
        for end, flow in enumerate(_flows(branch, first, second)):
            bus, solved = branch.ends[end], branch.solved[end]
            surplus[bus] -= flow
            flow += branch.at_buses[end].conjugate() * bus.magnitude**2
            if not _is_coupler(branch) and not cmath.isnan(solved):
                errors.append((abs(flow - solved), f"{branch.id} at {bus.id}"))
    for joined in groups(case.buses, filter(_is_coupler, live)):
        if all(it.voltage for it in joined):
            left = sum(surplus[it] for it in joined)
            errors.append(
                (abs(left.imag if joined & slacks else left), min(it.id for it in joined))
            )
    if wrong := [f"{name} by {mva:.1f} MVA" for mva, name in errors if not mva <= TOLERANCE_MVA]:
        raise Refusal(f"the case's flows would differ from the source's: {some(wrong)}")
    print(f"{len(live) - len(unsolved)} branches carry the source's flows, to {TOLERANCE_MVA} MVA.")
    notice("The source's own power flow has no solution here, so these weren't compared", unsolved)


def _is_coupler(branch: Branch) -> bool:
    """PowSyBl's power flow gives both its ends one voltage."""
    return abs(branch.impedance) < 1e-8


def _flows(branch: Branch, first: complex, second: complex) -> list[complex]:
    first /= branch.tap
    current = 0j if _is_coupler(branch) else (first - second) / branch.impedance
    ends = (first, current), (second, -current)
    return [BASE_MVA * v * (i + 0.5j * branch.charging * v).conjugate() for v, i in ends]


def _find_inner_voltage(branch: Branch) -> None:
    """One branch gives it, and the others and the balance there then test it."""
    outer, inner = branch.ends
    if outer.voltage and inner.voltage is None and not cmath.isnan(branch.solved[0]):
        voltage = outer.voltage / branch.tap
        flow = branch.solved[0] - branch.at_buses[0].conjugate() * outer.magnitude**2
        current = (flow / BASE_MVA / voltage).conjugate()
        inner.voltage = voltage - branch.impedance * (current - 0.5j * branch.charging * voltage)


def _surpluses(case: Case) -> dict[Bus, complex]:
    surplus: dict[Bus, complex] = defaultdict(complex)
    for bus in case.buses:
        surplus[bus] -= bus.load + bus.shunt.conjugate() * bus.magnitude**2
    for generator in case.generators:
        surplus[generator.bus] += generator.power * generator.is_live
    for link in case.dc_lines:
        for bus, power in zip(link.ends, link.powers, strict=True):
            surplus[bus] += power * link.is_live
    return surplus
