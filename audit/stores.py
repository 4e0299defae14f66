"""Checks what the processes left on their own disks, which no client's record shows."""

import json
import math
import struct
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

from feeder import PERIOD
from inputs import area_ids, neighbours, read_csv
from record import Json, Record

LATE_COPY_NS = 2e8
CLOCK_LAG_NS = 1e9
RECORD = struct.Struct("<4sIIq32s")


def packed(pack: Path) -> Iterator[tuple[str, int]]:
    """The digest of each record in a pack, and when it was written."""
    data = pack.read_bytes()
    at = data.find(b"FGPL")
    while 0 <= at <= len(data) - RECORD.size:
        _, offset, length, written_ns, digest = RECORD.unpack_from(data, at)
        if offset == at and at + RECORD.size + length <= len(data):
            yield digest.hex(), written_ns
        at = data.find(b"FGPL", at + 1)


def true_time(record: Record, replica: str, stamp: int) -> float:
    """A replica stamps its records by its own clock, which the drill may have set wrong."""
    jumps = [c for c in record.calls("event", event="clock") if c.answer.get("hit") == replica]
    offsets = [0.0, *(1e9 * float(call["value"]) for call in jumps)]
    starts = [0.0, *(call.sent for call in jumps)]
    ends = [*(call.done + CLOCK_LAG_NS for call in jumps), math.inf]
    spans = zip(offsets, starts, ends, strict=True)
    return min(
        (stamp - by for by, start, end in spans if start <= stamp - by <= end), default=stamp
    )


def payloads(record: Record) -> dict[str, dict[str, float]]:
    """When each replica last wrote each payload, by digest."""
    return {
        folder.name: {
            digest: true_time(record, folder.name, stamp)
            for pack in sorted(folder.glob("state/payloads/*.pack"))
            for digest, stamp in packed(pack)
        }
        for folder in (record.run / "cluster").glob("registry-*")
    }


def payloads_are_on_a_majority(record: Record) -> Iterator[str]:
    """Reading a version back needs only one copy, so it would hide the removal of the others."""
    held = payloads(record)
    for area, versions in record.final["versions"].items():
        for version, digest in versions:
            copies = sum(digest in files for files in held.values())
            if 2 * copies <= len(held):
                yield f"{area}'s version {version} is on only {copies} replicas"


def may_be_a_late_copy(record: Record, saved: float, written: float) -> bool:
    """A copy that a cut or pause held up is written again when that ends."""
    return any(
        call.sent < saved < end and abs(written - end) < LATE_COPY_NS
        for call in record.calls("event")
        if call["event"].startswith(("cut", "pause")) and "registry" in call.answer.get("hit", "")
        for end in [call.sent + 1e9 * float(call["value"])]
    )


def payloads_come_before_answers(record: Record) -> Iterator[str]:
    """In its last life, a replica had every earlier summary by the time that it first served."""
    saved: dict[str, float] = {}
    for call in record.calls("submit"):
        # An upload may write its payload again, so only the last one of the same bytes counts.
        saved[call["digest"]] = call.done
    for call in record.index.get(("submit", None), []):
        if not call.ok:
            saved.pop(call["digest"], None)
    for replica, written in payloads(record).items():
        lives = (p for p in record.probes if p["replica"] == replica and p["serving"])
        first = max(lives, key=lambda probe: (probe["started_ns"], -probe["answered_ns"]))
        late = [
            digest
            for digest, done in saved.items()
            if done < first["started_ns"]
            for at in [written.get(digest, math.inf)]
            if at > first["answered_ns"] and not may_be_a_late_copy(record, done, at)
        ]
        if late:
            yield f"{replica} served without {len(late)} saved summaries, such as {late[0]}"


def may_be_unscheduled(folder: Path, output: Json, part: Json, input_changed: bool) -> bool:
    """They follow a failed fallback, no room for error, unsafe plans, new input or a stop."""
    if part["result"] == "failed" and part["version"] is None:
        return True
    log = (folder.parent / "log").read_text().splitlines()
    if part["result"] == "failed":
        if any(f"for {output['start']} failed, and the plans would break" in it for it in log):
            return True
        causes = [it for it in log if f"reported cycle={output['cycle']} " in it]
        settings = (folder.parent / "input/kept").glob("*_area.toml")
        return any("forecast_error" in it.read_text() for it in settings) and any(
            "stated forecast error" in it or "nearest safe exchange" in it for it in causes
        )
    alarms = [it for it in log if f"the outputs for {output['start']} are withdrawn" in it]
    is_replaced = any("The safest outputs stand" in it for it in alarms)
    has_stopped = any("unless the stores hold what was recorded" in it for it in alarms)
    return part["result"] == "passed" and (input_changed or has_stopped) and is_replaced


def table_faults(folder: Path, output: Json, tables: dict[str, list[Json]]) -> Iterator[str]:
    for name, pairs in tables.items():
        rows = read_csv(folder / f"{name}.csv")
        # The tables are replaced before the JSON, so the drill's end may find them ahead of it.
        start = datetime.fromisoformat(output["start"])
        if rows and datetime.fromisoformat(rows[0]["time"]) >= start + PERIOD:
            continue
        written = [complex(float(row["p_mw"]), float(row["q_mvar"])) for row in rows]
        if len(written) != len(pairs) or any(
            abs(one - complex(*other)) > 1e-5 for one, other in zip(written, pairs, strict=True)
        ):
            yield f"differ between {name}.csv and schedule.json"
        if name == "now" and any(row.get("unscheduled") != "1" for row in rows):
            yield "follow no schedule, but are not marked as unscheduled"


def output_faults(
    folder: Path, output: Json, schedule: Json, part: Json, input_changed: bool
) -> Iterator[str]:
    """After new input, outputs may end early, with a warning that names the period."""
    if output["schedule_id"] is None:
        if output["setpoints"]:
            yield "hold the exchange, but have setpoints"
        if not output["outputs"]:
            return
        if len(output["outputs"]) > 1 or not may_be_unscheduled(
            folder, output, part, input_changed
        ):
            yield "hold the exchange, but have outputs"
        first = output["outputs"][0]
        yield from table_faults(folder, output, {"now": first, "devices": first})
        return
    verified = part["setpoints"] if part["version"] is not None else part["setpoints"][:1]
    periods = max(len(output["setpoints"]), 1)
    end = datetime.fromisoformat(output["start"]) + periods * PERIOD
    warning = f"the outputs end at {end:%Y-%m-%dT%H:%M:%SZ}"
    if input_changed and warning in (folder.parent / "log").read_text():
        verified = verified[:periods]
    if part["result"] != "passed" or output["schedule_id"] != schedule["id"]:
        yield "follow a schedule that didn't pass"
    if output["setpoints"] != [point[:2] for point in verified]:
        yield "have other setpoints than the schedule"
    tables = {"setpoints": output["setpoints"]}
    tables["devices"] = [pair for period in output["outputs"] for pair in period]
    yield from table_faults(folder, output, tables)


def outputs_match_schedules(record: Record) -> Iterator[str]:
    for area in area_ids(record.fleet):
        folder = record.run / "cluster" / f"area-{area}" / "outputs"
        if not (folder / "schedule.json").exists():
            if len(record.schedules) > 1:
                yield f"{area} wrote no outputs"
            continue
        output = json.loads((folder / "schedule.json").read_text())
        schedule = record.schedules[output["cycle"] - 1]
        if output["cycle"] < len(record.schedules) - 1:
            yield f"{area}'s outputs are still those of cycle {output['cycle']}"
        ties = (tie for tie, pair in neighbours(record.fleet).items() if area in pair)
        news = record.calls("event", event="weather", target=area)
        news += [call for tie in ties for call in record.calls("switch", tie)]
        changed = any(call.done > record.closing(output["cycle"]) for call in news)
        gate = record.calls("event", event="gate")[output["cycle"] - 1]
        later = [c["event"] for c in record.calls("event") if c.sent > gate.sent]
        is_calm = gate["value"] == "ready" and set(later) <= {"wait"} and not changed
        if is_calm and schedule["areas"][area]["result"] == "passed" and not output["setpoints"]:
            yield f"{area} withdrew its outputs for cycle {output['cycle']} on unchanged input"
        for fault in output_faults(folder, output, schedule, schedule["areas"][area], changed):
            yield f"{area}'s outputs for cycle {output['cycle']} {fault}"
