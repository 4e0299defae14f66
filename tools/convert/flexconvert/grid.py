"""The steps from a RAW, CGMES or XIIDM file to a checked case."""

from pathlib import Path

import pypowsybl

from . import Refusal, branches, capability, check, injections, links, numbering, raw
from .case import Case, Range
from .source import Source
from .topology import Topology, set_kinds


def convert(path: Path, prices: Path, numbers: Path, voltages: Range) -> Case:
    try:
        is_raw = path.suffix.lower() == ".raw"
        source = raw.load(path) if is_raw else Source(pypowsybl.network.load(path))
        if not is_raw and source.network.source_format.startswith("PSS"):
            raise Refusal(
                "give a PSS/E grid as a plain .raw file, so that its records can be checked"
            )
        check.refuse_unmodelled(source)
        slacks = source.solve()
    except pypowsybl.PyPowsyblError as error:
        raise Refusal(f"{path} can't be read as RAW, CGMES or XIIDM: {error}") from None
    except Refusal as error:
        raise Refusal(f"{path}: {error}") from None

    case = Case(has_own_numbers=is_raw)
    topology = Topology(source, case, voltages, slacks)
    # Switching adds and removes couplings, so they come last, where they move no other row.
    switches, case.branches = case.branches, []
    branches.add_all(source, topology, case)
    case.branches += switches
    injections.add_loads(source, topology, case)
    plants = injections.plants(source, topology)
    case.generators = plants + injections.fixed(source, topology)
    links.add_all(source, topology, case)
    capability.name_unstated(source)
    check.count(source, case)
    check.compare_flows(case, topology.slacks)

    numbering.assign(numbers, case.buses)
    injections.price(source, plants, prices)
    set_kinds(case)
    return case
