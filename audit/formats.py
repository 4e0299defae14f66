"""Checks that a drill's files have the documented form, and agree with each other."""

from collections import Counter
from collections.abc import Iterator
from datetime import datetime

from feeder import PERIOD
from inputs import read_csv
from record import Json, Record

REQUESTS: dict[str, dict[str, type]] = {
    "event": {"event": str, "target": str, "value": str},
    "submit": {"area": str, "version": int, "cycle": int, "digest": str, "ties": dict},
    "withdraw": {"area": str},
    "switch": {"tie": str, "feeder": str},
    "close": {"cycle": int},
    "publish": {"cycle": int, "schedule_id": str},
    "deliver": {"version": int},
    "heartbeat": {"area": str},
    "receive": {"area": str},
    "report": {"area": str, "schedule_id": str},
}
ANSWERS = {"receive": {"cycle", "schedule_id", "version", "setpoints"}, "report": {"result"}}
FIGURES = (
    *("cycle_s", "gate_to_published_s", "gate_to_verified_s", "bytes_in"),
    *("cost", "cost_on_plan", "cost_lower_bound", "overload_mw"),
)


def history_form(record: Record) -> Iterator[str]:
    for (call, _), count in Counter((line["call"], "op" in line) for line in record.lines).items():
        if count > 1:
            yield f"call {call} isn't unique"
    requests = {line["call"]: line for line in record.lines if "op" in line}
    for line in record.lines:
        request = requests.get(line["call"])
        if request is None or request["op"] not in REQUESTS:
            yield f"call {line['call']} has no known op"
        elif line is request:
            kinds = REQUESTS[line["op"]] | {"at_ns": int}
            if not all(isinstance(line.get(key), kind) for key, kind in kinds.items()):
                yield f"call {line['call']} lacks a field"
        elif line["outcome"] not in ("ok", "refused", "unknown"):
            yield f"call {line['call']} has an unknown outcome"
        elif line["at_ns"] < request["at_ns"]:
            yield f"call {line['call']} was answered before it was sent"
        elif line["outcome"] == "ok" and not ANSWERS.get(request["op"], set()) <= set(line):
            yield f"the answer to {line['call']} lacks a field"


def summary_form(summary: Json, start: datetime) -> Iterator[str]:
    starts = [datetime.fromisoformat(period["start"]) for period in summary["periods"]]
    if starts != [start + index * PERIOD for index in range(96)]:
        yield f"doesn't cover 96 periods from {start}"
    if summary["quality"] not in ("full", "coarse") or len(summary["interface_voltage_pu"]) != 2:
        yield "has a bad quality or band"
    largest = max(abs(complex(*period["plan"])) for period in summary["periods"])
    for period in summary["periods"]:
        if (
            period["columns"][:2] != ["p_mw", "q_mvar"]
            or {len(facet) for facet in period["facets"]} != {len(period["columns"]) + 1}
            or {len(facet) for facet in period["outer"]} != {3}
            or period["error_mva"] < 0
            or period.get("tolerance_mva", 0) > 0.01 * largest * (1 + 1e-9)
        ):
            yield f"has a malformed period at {period['start']}"


def report_and_summaries(record: Record) -> Iterator[str]:
    if [c["schedule_id"] for c in record.report["cycles"]] != [s["id"] for s in record.schedules]:
        yield "report.json and final.json list different schedules"
        return
    for index, schedule in enumerate(record.schedules):
        figures, name = record.report["cycles"][index], f"cycle {schedule['cycle']}"
        counts = Counter(areas=len(schedule["areas"]))
        for area, part in schedule["areas"].items():
            named = part["version"] is not None
            counts["on_fallback"] += not named
            counts["verification_failed" if named else "cannot_hold"] += part["result"] == "failed"
            if named:
                summary = record.summary(area, part["version"])
                counts["coarse"] += summary["quality"] == "coarse"
                first = read_csv(record.fleet / "areas" / area / "profiles.csv")[0]["time"]
                for fault in summary_form(summary, datetime.fromisoformat(first) + index * PERIOD):
                    yield f"{area}'s summary in {name} {fault}"
                if summary["area"] != area or part["reason"] is not None:
                    yield f"{area}'s part of {name} has another's summary, or a reason"
        for key in ("areas", "on_fallback", "coarse", "verification_failed", "cannot_hold"):
            if figures[key] != counts[key]:
                yield f"{name} reports {key} = {figures[key]}, not {counts[key]}"
        numbers = {key: figures[key] for key in FIGURES}
        numbers |= {key: figures["update_to_saved_s"][key] for key in ("p50", "p99", "max")}
        for key, number in numbers.items():
            if not isinstance(number, int | float) or (number < 0 and "cost" not in key):
                yield f"{name} reports {key} = {number}"
                return
        slack = 1e-6 * abs(figures["cost"])
        if not figures["cost_lower_bound"] - slack <= figures["cost"]:
            yield f"{name} costs less than its lower bound"
        if figures["cost"] > figures["cost_on_plan"] + slack:
            yield f"{name} costs {figures['cost']}, more than {figures['cost_on_plan']} on plan"
