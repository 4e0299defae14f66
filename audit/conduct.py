"""Checks that the drill played its events, and that schedules rest on the inputs it gave."""

import math
from collections.abc import Iterator

from fleet import TIE_LOAD
from inputs import area_ids, is_own_feeder, lossless_plan, neighbours, read_csv
from promises import assumed_feeders, feeders_between, possible_feeders, saved_submits
from record import Json, Record

LOSSES_MW = 0.08


def events_are_played(record: Record) -> Iterator[str]:
    rows = sorted(read_csv(record.fleet / "events.csv"), key=lambda row: float(row["at_s"]))
    played = [call.request for call in record.index.get(("event", None), [])]
    keys = ("event", "target", "value")
    if [[row[key] for key in keys] for row in rows] != [[p[key] for key in keys] for p in played]:
        yield "the events played aren't the rows of events.csv, in order"
    gates = sum(row["event"] == "gate" for row in rows)
    if [schedule["cycle"] for schedule in record.schedules] != list(range(1, gates + 1)):
        yield f"{gates} gates gave {len(record.schedules)} schedules"
    for tie in neighbours(record.fleet):
        ordered = [row["value"] for row in rows if row["target"] == tie]
        saved = [call["feeder"] for call in record.calls("switch", tie) if call.ok]
        if ordered[-1:] != saved[-1:]:
            yield f"{tie}'s last switch wasn't saved"


def last_gate_is_clean(record: Record) -> Iterator[str]:
    gates = record.calls("event", event="gate")
    if gates and gates[-1]["value"] == "ready":
        figures = record.report["cycles"][-1]
        for key in ("on_fallback", "coarse", "verification_failed"):
            if figures[key]:
                yield f"the last, ready gate has {key} = {figures[key]}"


def plans_match_inputs(record: Record) -> Iterator[str]:
    """A named summary has the ties that it claims, and at a ready gate the latest weather."""
    gates = record.calls("event", event="gate")
    weather = record.calls("event", event="weather")
    for schedule, area, part in record.parts():
        folder, gate = record.fleet / "areas" / area, gates[schedule["cycle"] - 1]
        if part["version"] is None or not is_own_feeder(folder):
            continue
        submit = saved_submits(record, area, version=part["version"])[0]
        forecasts = [folder / "profiles.csv"]
        for call in weather:
            if call["target"] == area and gate["value"] == "ready" and call.sent < gate.sent:
                forecasts = [record.fleet / call["value"]]
            elif call["target"] == area and call.sent < submit.sent:
                forecasts.append(record.fleet / call["value"])
        periods = record.summary(area, part["version"])["periods"]
        plans = (lossless_plan(folder, f, area in submit["ties"].values()) for f in forecasts)
        if not any(
            all(abs(period["plan"][0] - plan[period["start"]]) < LOSSES_MW for period in periods)
            for plan in plans
        ):
            yield f"{area}'s plan in cycle {schedule['cycle']} doesn't match its input"


def fed_loads(record: Record, area: str, schedule: Json) -> list[complex]:
    """What the area's tie section, if it has one, may have added to it in that schedule."""
    for tie, pair in neighbours(record.fleet).items():
        if area in pair:
            feeders = assumed_feeders(record, tie, pair, schedule)
            feeders = feeders or possible_feeders(record, tie, pair[0], schedule)
            return [TIE_LOAD * (feeder == area) for feeder in feeders]
    return [0]


def verified_loads(record: Record, area: str, schedule: Json, reported: float) -> list[complex]:
    """The same, for the states that its tie may have had while the area verified the schedule."""
    receives = record.calls("receive", area)
    received = min(
        (call.sent for call in receives if call.answer.get("schedule_id") == schedule["id"]),
        default=0,
    )
    for tie, pair in neighbours(record.fleet).items():
        if area in pair:
            feeders = feeders_between(record, tie, pair[0], received, reported)
            return [TIE_LOAD * (feeder == area) for feeder in feeders]
    return [0]


def fallbacks_hold_the_exchange(record: Record) -> Iterator[str]:
    """A fallback is the last setpoint followed, plus or minus a tie section that has moved."""
    counted: dict[tuple[str, int], set[complex]] = {}
    for area in area_ids(record.fleet):
        bases: list[complex] = []
        for index, schedule in enumerate(record.schedules):
            part, loads = schedule["areas"][area], fed_loads(record, area, schedule)
            exchange = complex(*part["setpoints"][0][:2])
            if part["version"] is None and bases:
                fits = {x for x in loads if any(abs(exchange - base - x) < 0.01 for base in bases)}
                counted[area, index + 1] = fits
                if not fits:
                    yield f"{area}'s fallback in cycle {index + 1} isn't its last exchange"
            if part["result"] != "passed":
                continue
            reports = record.calls("report", area, schedule_id=schedule["id"])
            reported = min((call.done for call in reports), default=math.inf)
            loads = verified_loads(record, area, schedule, reported)
            # An area declares its new exchange before it saves the next cycle's summary.
            later = saved_submits(record, area, cycle=index + 2)
            if later and reported < later[-1].sent:
                bases = [exchange - load for load in loads]
            elif bases:
                bases += [exchange - load for load in loads]
    for tie, pair in neighbours(record.fleet).items():
        for cycle in range(1, len(record.schedules) + 1):
            one, other = (counted.get((area, cycle)) for area in pair)
            if one and other and not any(TIE_LOAD - load in other for load in one):
                yield f"cycle {cycle}'s fallbacks don't count {tie}'s section exactly once"


def results_have_causes(record: Record) -> Iterator[str]:
    """A named version passes, unless its input changed, its proof was lost or it expired."""
    ties = neighbours(record.fleet)
    for schedule, area, part in record.parts():
        reports = record.calls("report", area, schedule_id=schedule["id"])
        if part["version"] is None or part["result"] == "passed" or not reports:
            continue
        cycle, reported = schedule["cycle"], min(call.done for call in reports)
        subjects = {area, *(tie for tie in ties if area in ties[tie])}
        changes = ("weather", "switch") if part["result"] == "failed" else ("wipe", "rollback")
        since = record.closing(cycle - 1) if cycle > 1 else 0
        changed = any(
            call["target"] in subjects and call["event"] in changes and since < call.sent < reported
            for call in record.calls("event")
        )
        expired = part["result"] == "unverifiable" and record.closing(cycle + 1) < reported
        if not changed and not expired:
            yield f"{area}'s result in cycle {cycle} is {part['result']} for no cause"


def timings_match_history(record: Record) -> Iterator[str]:
    for schedule, figures in zip(record.schedules, record.report["cycles"], strict=False):
        reports = (
            min((call.done for call in calls), default=math.inf)
            for area in schedule["areas"]
            for calls in [record.calls("report", area, schedule_id=schedule["id"])]
        )
        cycle, last_result = schedule["cycle"], max(reports)
        closing, opening = record.closing(cycle), record.closing(cycle - 1) if cycle > 1 else 0
        weather = (call.sent for call in record.calls("event", event="weather"))
        spans = {"gate_to_verified_s": last_result - closing}
        if first := next((sent for sent in weather if opening < sent < closing), None):
            spans["cycle_s"] = last_result - first
        for key, span in spans.items():
            if span < math.inf and abs(figures[key] - span / 1e9) > 0.05:
                yield f"cycle {cycle} reports {key} = {figures[key]:.2f}, not {span / 1e9:.2f}"
