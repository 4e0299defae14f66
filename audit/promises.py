"""Promises 1 to 7. Each check yields what breaks it in every order that the record allows."""

import math
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from operator import mul

from inputs import area_ids, neighbours
from record import Call, Json, Record

TOLERANCE = 1e-6


def versions_are_kept(record: Record) -> Iterator[str]:
    for area in area_ids(record.fleet):
        saved = record.final["versions"].get(area, [])
        submits = record.calls("submit", area)
        if any(low[0] >= high[0] for low, high in pairwise(saved)):
            yield f"{area}'s versions don't increase"
        for call in submits:
            if call.ok and [call["version"], call["digest"]] not in saved:
                yield f"{area} lost its acknowledged version {call['version']}"
        highest_sent = 0.0
        for version, digest in saved:
            attempts = record.calls("submit", area, version=version, digest=digest)
            if not attempts:
                yield f"{area}'s version {version} was refused or never sent"
                continue
            if min(call.done for call in attempts) < highest_sent:
                yield f"{area}'s version {version} was saved before a lower one"
            highest_sent = max(highest_sent, attempts[0].sent)


def saved_submits(record: Record, area: str, **fields: object) -> list[Call]:
    saved = record.final["versions"].get(area, [])
    calls = record.calls("submit", area, **fields)
    return [call for call in calls if [call["version"], call["digest"]] in saved]


def excess(summary: Json, setpoints: list[list[float]]) -> float:
    """How far the setpoints are outside the worst facet or link."""
    periods = summary["periods"]
    if [len(point) for point in setpoints] != [len(period["columns"]) for period in periods]:
        return math.inf
    facets = (
        sum(map(mul, facet, point)) - facet[-1]
        for period, point in zip(periods, setpoints, strict=True)
        for facet in period["facets"]
    )
    links = (
        sum(factor * setpoints[period][column] for period, column, factor in link["terms"])
        - link["max"]
        for link in summary["links"]
    )
    return float(max([*facets, *links]))


def named_versions_are_sound(record: Record) -> Iterator[str]:
    for schedule in record.schedules:
        cycle, ended = schedule["cycle"], record.ended(schedule)
        if set(schedule["areas"]) != area_ids(record.fleet):
            yield f"cycle {cycle} doesn't have exactly the fleet's areas"
        for area, part in schedule["areas"].items():
            if (version := part["version"]) is None:
                continue
            submits = saved_submits(record, area)
            if not any(call["version"] == version and call.sent < ended for call in submits):
                yield f"cycle {cycle} names {area}'s version {version}, which wasn't saved"
            elif any(call["version"] > version and call["cycle"] <= cycle for call in submits):
                yield f"cycle {cycle} names {area}'s superseded version {version}"
            elif (over := excess(record.summary(area, version), part["setpoints"])) > TOLERANCE:
                yield f"cycle {cycle} puts {area} {over:.3g} outside its set"


def staleness_means_fallback(record: Record) -> Iterator[str]:
    ties = neighbours(record.fleet)
    ended = {schedule["id"]: record.ended(schedule) for schedule in record.schedules}
    for schedule, area, part in record.parts():
        cycle, version = schedule["cycle"], part["version"]
        closing = record.closing(cycle)
        withdrawals = record.calls("withdraw", area)
        switches = [c for tie in ties if area in ties[tie] for c in record.calls("switch", tie)]
        submits = saved_submits(record, area, cycle=cycle)
        if version is not None:
            saved_by = [call.done for call in submits if call["version"] == version]
            if not saved_by:
                yield f"cycle {cycle} names {area}'s version {version}, which is for another"
            elif any(min(saved_by) < c.sent and c.done < closing for c in withdrawals + switches):
                yield f"cycle {cycle} names {area}'s stale version {version}"
            continue
        first = part["setpoints"][0]
        if part["setpoints"] != [first] * 96 or len(first) != 2 or not part["reason"]:
            yield f"{area}'s fallback in cycle {cycle} isn't 96 equal pairs with a reason"
        if submits:
            # A later write fences an area's unanswered withdrawal. Nothing fences a switch.
            sent = min(c.sent for c in submits if c["version"] == submits[-1]["version"])
            causes = [c for c in withdrawals if c.sent > sent or sent < c.done < math.inf]
            causes += [call for call in switches if call.done > sent]
            end = ended[schedule["id"]]
            beats = sorted(
                c.sent
                for c in record.calls("heartbeat", area)
                if c.ok and sent < c.sent and c.done < end
            )
            # A silence that ended well before the gate excuses nothing.
            gaps = pairwise([sent, *beats, end])
            unheard = max(last - first for first, last in gaps if last >= min(closing, end) - 30e9)
            if (
                str(part["reason"]).startswith("no replica ")
                and end - sent >= 60e9
                and unheard >= 30e9
            ):
                continue
            if not any(call.sent < end for call in causes):
                yield f"{area} is on fallback in cycle {cycle} though its summary was current"


def schedules_never_change(record: Record) -> Iterator[str]:
    by_id = {schedule["id"]: schedule for schedule in record.schedules}
    for cycle, count in Counter(schedule["cycle"] for schedule in record.schedules).items():
        if count > 1:
            yield f"cycle {cycle} has {count} schedules"
    for id_, schedule in by_id.items():
        if not record.calls("publish", schedule_id=id_, cycle=schedule["cycle"]):
            yield f"nobody published cycle {schedule['cycle']}'s schedule"
    for call in record.calls("publish"):
        if call.ok and call["schedule_id"] not in by_id:
            yield f"the schedule published for cycle {call['cycle']} is lost"
    for call in record.calls("receive"):
        if call.ok:
            got = call.answer
            schedule = by_id.get(got["schedule_id"], {"cycle": None, "areas": {}})
            kept = {"cycle": schedule["cycle"], **schedule["areas"].get(call["area"], {})}
            if any(got[key] != kept.get(key) for key in ("cycle", "version", "setpoints")):
                yield f"{call['area']} received something else for cycle {got['cycle']}"


def results_are_reported(record: Record) -> Iterator[str]:
    for schedule, area, part in record.parts():
        reports = record.calls("report", area, schedule_id=schedule["id"])
        if part["result"] not in ("passed", "failed", "unverifiable") or not reports:
            yield f"{area} has no result for cycle {schedule['cycle']}"
        elif any(call.ok and call.answer["result"] != part["result"] for call in reports):
            yield f"{area}'s result for cycle {schedule['cycle']} changed"


def feeders_between(record: Record, tie: str, first: str, start: float, end: float) -> set[str]:
    """Who may have fed the tie at some moment in that span."""
    switches = record.calls("switch", tie)
    settled = [call for call in switches if call.done < start]
    feeders = {
        call["feeder"]
        for call in switches
        if call.sent < end and not any(call.done < later.sent for later in settled)
    }
    return feeders if settled else feeders | {first}


def possible_feeders(record: Record, tie: str, first: str, schedule: Json) -> set[str]:
    closing = record.closing(schedule["cycle"])
    return feeders_between(record, tie, first, closing, record.ended(schedule))


def assumed_feeders(record: Record, tie: str, pair: list[str], schedule: Json) -> set[str]:
    return {
        call["ties"].get(tie)
        for area in pair
        for call in saved_submits(record, area, version=schedule["areas"][area]["version"])
    }


def ties_agree(record: Record) -> Iterator[str]:
    for tie, pair in neighbours(record.fleet).items():
        for schedule in record.schedules:
            assumed = assumed_feeders(record, tie, pair, schedule)
            if len(assumed) > 1:
                yield f"cycle {schedule['cycle']} mixes two states of {tie}"
            elif not assumed <= possible_feeders(record, tie, pair[0], schedule):
                yield f"cycle {schedule['cycle']} assumes a state that {tie} wasn't in"


def replicas_catch_up(record: Record) -> Iterator[str]:
    serving = [probe for probe in record.probes if probe["serving"]]
    for replica, started in {(probe["replica"], probe["started_ns"]) for probe in serving}:
        before = (p["committed_index"] for p in serving if p["answered_ns"] < started)
        life = (p for p in serving if (p["replica"], p["started_ns"]) == (replica, started))
        if min(probe["last_index"] for probe in life) < max(before, default=0):
            yield f"{replica} served without entries that were committed before it started"


PROMISES = (
    versions_are_kept,
    named_versions_are_sound,
    staleness_means_fallback,
    schedules_never_change,
    results_are_reported,
    ties_agree,
    replicas_catch_up,
)
