"""Imports a RAW file. PowSyBl misreads some records and skips others, so each is checked here."""

import math
import tempfile
from pathlib import Path

import pypowsybl

from . import Refusal, notice, raw_links, some
from .case import Range
from .records import FIELDS, Line, Records
from .source import Source

SIDES = ("ONE", "TWO", "THREE")
# The id that the importer gives each kind of record. It has none for the last three.
IDS = {
    "bus": "B{I}",
    "load": "B{I}-L{ID}",
    "fixed shunt": "B{I}-SH{ID}",
    "switched shunt": "B{I}-SwSH{ID}",
    "generator": "B{I}-G{ID}",
    "branch": "L-{I}-{J}-{CKT}",
    "transformer": "T-{I}-{J}-{K}-{CKT}",
    "two-terminal DC line": "TwoTerminalDc-{NAME}",
    "VSC DC line": "VscDcTransmissionLine-{NAME}",
    "FACTS device": "FactsDevice-{NAME}",
    "multi-terminal DC line": "",
    "GNE device": "",
    "induction machine": "",
}


def load(path: Path) -> Source:
    # The format names no encoding, and only names can have other letters than ASCII's.
    records = Records(path.read_bytes().decode("utf-8-sig", "backslashreplace"))
    _mend_loads(records)
    _mend_branches(records)
    _mend_switched_shunts(records)
    _switch_off_dead_buses(records)
    _trim_ids(records)
    _switch_off_plants_of_load_buses(records)
    with tempfile.TemporaryDirectory() as folder:
        mended = Path(folder) / "grid.raw"
        mended.write_text(records.text(), "utf-8")
        option = {"psse.import.ignore-node-breaker-topology": "true"}
        source = Source(pypowsybl.network.load(mended, option))
        if records.sections["substation"]:
            _check_substations(source, Source(pypowsybl.network.load(mended)))
    _check_imported(records, source)
    _read_limits(records, source)
    _read_links(records, source)
    _read_wind(records, source)
    return source


def _id(section: str, line: Line) -> str:
    form = IDS[section] if line.number("K") else IDS[section].replace("-{K}", "")
    return form.format(**{it: line.word(it, "1") for it in ("I", "J", "K", "ID", "CKT", "NAME")})


def _trim_ids(records: Records) -> None:
    """The importer keeps their padding, which differs between exports."""
    for section, form in IDS.items():
        for line in records.firsts(section):
            names = [it for it in ("ID", "CKT", "NAME") if f"{{{it}}}" in form and it in line.names]
            line.set(**{it: line.word(it, "1") for it in names})


def _mend_loads(records: Records) -> None:
    varying = []
    for line in records.firsts("load"):
        at = line.number
        power = complex(at("PL") + at("IP") + at("YP"), at("QL") + at("IQ") - at("YQ"))
        if at("DGENM"):
            power -= complex(at("DGENP"), at("DGENQ"))
        if any(map(at, ("IP", "IQ", "YP", "YQ"))):
            varying.append(_id("load", line))
        line.set(PL=power.real, QL=power.imag, IP=0, IQ=0, YP=0, YQ=0)
    notice("These loads follow their voltage, and are taken at 1 pu", varying)


def _mend_branches(records: Records) -> None:
    for device in records.firsts("switching device"):
        line = Line(device.place, "", records.names(FIELDS["branch"][0]))
        line.set(**dict.fromkeys(line.names, 0))
        line.set(**{it: device.number(it) for it in ("I", "J", "RATEA", "RATEB", "RATEC")})
        line.set(CKT=device.word("CKT", "1"), NAME=device.word("NAME"), X=device.number("X", 1e-4))
        # 2 is stuck closed.
        line.set(STAT=int(device.number("STAT", 1) != 0))
        records.sections["branch"].append([line])
    records.sections["switching device"].clear()
    for line in records.firsts("branch"):
        # A minus sign only marks the metered end.
        line.set(I=abs(line.number("I")), J=abs(line.number("J")))


def _mend_switched_shunts(records: Records) -> None:
    """The importer takes the step nearest to the saved value, so that becomes the only one."""
    for line in records.firsts("switched shunt"):
        line.set(N1=1, B1=line.number("BINIT") or 1)
        del line.cells[len(line.names) :]


def _switch_off_dead_buses(records: Records) -> None:
    """A bus of type 4 is off, whatever the records of its equipment say."""
    dead = {it.number("I") for it in records.firsts("bus") if it.number("IDE") == 4}
    # A transformer's STAT for each winding that is off alone.
    alone = {"I": 4, "J": 2, "K": 3}
    for section in IDS.keys() - {"bus"}:
        for line in records.firsts(section):
            if off := [it for it in alone if line.number(it) in dead]:
                status = alone[off[0]]
                stays = line.number("K") and len(off) == 1 and line.number("STAT", 1) in (1, status)
                line.set(STAT=status if stays else 0)
    for link, *ends in records.sections["two-terminal DC line"]:
        if any(it.number("IBUS") in dead for it in ends):
            link.set(STAT=0)


def _switch_off_plants_of_load_buses(records: Records) -> None:
    """PSS/E runs a machine only at a bus of type 2 or 3, whatever its own STAT."""
    loads = {it.number("I") for it in records.firsts("bus") if it.number("IDE", 1) == 1}
    machines = [it for it in records.firsts("generator") if it.number("STAT", 1)]
    off = [it for it in machines if it.number("I") in loads]
    for line in off:
        line.set(STAT=0)
    notice(
        "These plants are off, as their buses are of type 1", [_id("generator", it) for it in off]
    )


def _check_substations(by_bus: Source, by_node: Source) -> None:
    def joined(source: Source) -> set[frozenset[str]]:
        buses: dict[str, set[str]] = {}
        busbars = source.by_id("busbar_sections")
        for it in source.rows("terminals"):
            if it["bus_id"] and it["element_id"] not in busbars:
                buses.setdefault(it["bus_id"], set()).add(it["element_id"])
        return set(map(frozenset, buses.values()))

    if parted := sorted(it for bus in joined(by_bus) - joined(by_node) for it in bus):
        raise Refusal(
            f"its substations' switches part what its bus records join: {some(parted)}. "
            "Save it as a bus-branch case"
        )


def _check_imported(records: Records, source: Source) -> None:
    imported, lost = source.by_id("identifiables"), []
    for section in IDS:
        for line in records.firsts(section):
            is_empty = section == "fixed shunt" and not (line.number("GL") or line.number("BL"))
            if (
                line.number("STAT", 1)
                and not is_empty
                and not imported.pop(_id(section, line), None)
            ):
                lost.append(f"the {section} on line {line.place}")
    for first, _, *windings in records.sections["transformer"]:
        if first.number("STAT", 1) and any(it.number("TAB") for it in windings):
            lost.append(f"the impedance correction of the transformer on line {first.place}")
    if lost:
        raise Refusal(f"the case has no place for {some(lost)}")


def _ratings(line: Line) -> Range:
    """With no RATEA, the scheduler keeps the lesser of the other two."""
    lasting, *brief = (line.number(it) for it in ("RATEA", "RATEB", "RATEC"))
    return lasting or min(filter(None, brief), default=0), brief[1]


def _read_limits(records: Records, source: Source) -> None:
    for line in records.firsts("bus"):
        source.numbers[_id("bus", line)] = int(line.number("I"))
        limits = line.number("NVLO", math.nan), line.number("NVHI", math.nan)
        source.voltage_limits[_id("bus", line)] = limits
    for line in records.firsts("generator"):
        source.saved_mvar[_id("generator", line)] = line.number("QG")
    for line in records.firsts("branch"):
        source.ratings[_id("branch", line), ""] = _ratings(line)
    for first, _, *windings in records.sections["transformer"]:
        for side, winding in zip(SIDES if first.number("K") else [""], windings, strict=False):
            source.ratings[_id("transformer", first), side] = _ratings(winding)


def _read_links(records: Records, source: Source) -> None:
    buses = {it.number("I"): it for it in records.firsts("bus")}
    readers = {"VSC DC line": raw_links.read_vsc, "two-terminal DC line": raw_links.read_classic}
    for section, read in readers.items():
        for record in records.sections[section]:
            if record[0].number("STAT", 1):
                read(record, _id(section, record[0]), buses, source)


def _read_wind(records: Records, source: Source) -> None:
    """With WMOD 2 a power factor bounds Q, and with 3 it fixes Q."""
    for line in records.firsts("generator"):
        if (mode := line.number("WMOD")) in (2, 3) and line.number("STAT", 1):
            factor, most = line.number("WPF", 1), max(line.number("PT", 9999), 1)
            if not 0 < abs(factor) <= 1:
                raise Refusal(f"line {line.place}: WPF is {factor:g}, which is no power factor")
            q = most * math.tan(math.acos(factor))
            low, high = (q, q) if mode == 3 else (-abs(q), abs(q))
            source.network.create_curve_reactive_limits(
                id=2 * [_id("generator", line)], p=[0, most], min_q=[0, low], max_q=[0, high]
            )
