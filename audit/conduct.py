"""Checks that the drill played its events, and that schedules rest on the inputs it gave."""

import math
from collections.abc import Iterator
from pathlib import Path

from feeder import PERIOD, START
from fleet import TIE_LOAD
from inputs import area_ids, is_own_feeder, lossless_plan, neighbours, read_csv
from promises import assumed_feeders, feeders_between, possible_feeders, saved_submits
from record import Call, Json, Record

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


def ready_gates_are_clean(record: Record) -> Iterator[str]:
    """The last one, and any other that had the fleet to itself from its row to its results."""
    events = record.calls("event")
    gates = [call for call in events if call["event"] == "gate"]
    blows = [call for call in events if call["event"] not in ("gate", "wait")]
    for gate, schedule, figures in zip(
        gates, record.schedules, record.report["cycles"], strict=False
    ):
        reports = record.calls("report", schedule_id=schedule["id"])
        end = max((call.sent for call in reports), default=math.inf)
        healed = [c.sent for c in events if c["value"] == "healed" and c.done < gate.sent]
        disturbed = any(
            gate.sent < call.sent < end
            or ("hit" in call.answer and max(healed, default=0) < call.sent < end)
            for call in blows
        )
        if gate["value"] == "ready" and (gate is gates[-1] or not disturbed):
            for key in ("on_fallback", "coarse", "verification_failed"):
                if figures[key]:
                    yield f"cycle {schedule['cycle']}'s ready gate has {key} = {figures[key]}"


def has_plan_of(record: Record, submit: Call, forecast: Path) -> bool:
    area = submit["area"]
    plan = lossless_plan(record.fleet / "areas" / area, forecast, area in submit["ties"].values())
    periods = record.summary(area, submit["version"])["periods"]
    return all(abs(period["plan"][0] - plan[period["start"]]) < LOSSES_MW for period in periods)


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
        if not any(has_plan_of(record, submit, forecast) for forecast in forecasts):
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
    """The same, for the states that its tie may have had until the meter showed the setpoint."""
    metered = record.metered(area, START + (schedule["cycle"] - 1) * PERIOD) or reported
    receives = record.calls("receive", area)
    received = min(
        (call.sent for call in receives if call.answer.get("schedule_id") == schedule["id"]),
        default=0,
    )
    for tie, pair in neighbours(record.fleet).items():
        if area in pair:
            feeders = feeders_between(record, tie, pair[0], received, metered)
            return [TIE_LOAD * (feeder == area) for feeder in feeders]
    return [0]


def may_have_held(record: Record, area: str, schedule: Json) -> bool:
    """An area that stops between its pass and following it verifies again. It holds its exchange
    if that fails, which takes new input or a lost proof."""
    reports = record.calls("report", area, schedule_id=schedule["id"])
    receives = record.calls("receive", area)
    again = [c.done for c in receives if c.answer.get("schedule_id") == schedule["id"]]
    if len(again) < 2 or len(reports) < 2:
        return False
    subjects = {area, *(tie for tie, pair in neighbours(record.fleet).items() if area in pair)}
    return any(
        call["target"] in subjects
        and call["event"] in ("weather", "switch", "wipe", "rollback")
        and min(again) < call.done
        and call.sent < reports[-1].sent
        for call in record.calls("event")
    )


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
            if later and reported < later[-1].sent and not may_have_held(record, area, schedule):
                bases = [exchange - load for load in loads]
            elif bases:
                bases += [exchange - load for load in loads]
    for tie, pair in neighbours(record.fleet).items():
        for cycle in range(1, len(record.schedules) + 1):
            one, other = (counted.get((area, cycle)) for area in pair)
            if one and other and not any(TIE_LOAD - load in other for load in one):
                yield f"cycle {cycle}'s fallbacks don't count {tie}'s section exactly once"


def input_changed(record: Record, area: str, version: int, reported: float) -> bool:
    """Whether the area may have verified on other input than it proved that version for."""
    submit, folder = saved_submits(record, area, version=version)[0], record.fleet / "areas" / area
    ties = (tie for tie, pair in neighbours(record.fleet).items() if area in pair)
    switches = (call for tie in ties for call in record.calls("switch", tie))
    if any(submit.sent < call.done and call.sent < reported for call in switches):
        return True
    weather = [c for c in record.calls("event", event="weather", target=area) if c.sent < reported]
    gate = record.calls("event", event="gate")[submit["cycle"] - 1]
    if not weather or (gate["value"] == "ready" and weather[-1].sent < gate.sent):
        return False
    if submit.sent < weather[-1].done or not is_own_feeder(folder):
        return True
    return not has_plan_of(record, submit, record.fleet / weather[-1]["value"])


def first_fallbacks_are_the_plan(record: Record) -> Iterator[str]:
    """Until an area has followed a setpoint, its meter shows its plan for the first period."""
    for area in area_ids(record.fleet):
        folder = record.fleet / "areas" / area
        for schedule in record.schedules[:1] if is_own_feeder(folder) else []:
            part, ended = schedule["areas"][area], record.ended(schedule)
            weather = record.calls("event", event="weather", target=area)
            forecasts = [record.fleet / call["value"] for call in weather if call.sent < ended]
            plans = (
                next(iter(lossless_plan(folder, forecast, feeds_tie=False).values())) + load.real
                for forecast in [folder / "profiles.csv", *forecasts]
                for load in fed_loads(record, area, schedule)
            )
            held = part["setpoints"][0][0]
            if part["version"] is None and all(abs(held - plan) > LOSSES_MW for plan in plans):
                yield f"{area}'s fallback in cycle 1 isn't its plan"


def results_have_causes(record: Record) -> Iterator[str]:
    """A named version passes, unless its input changed, its proof was lost or it expired."""
    for schedule, area, part in record.parts():
        reports = record.calls("report", area, schedule_id=schedule["id"])
        if part["version"] is None or part["result"] == "passed" or not reports:
            continue
        cycle, reported = schedule["cycle"], min(call.done for call in reports)
        if part["result"] == "failed":
            has_cause = input_changed(record, area, part["version"], reported)
        else:
            since = record.closing(cycle - 1) if cycle > 1 else 0
            has_cause = record.closing(cycle + 1) < reported or any(
                call["event"] in ("wipe", "rollback") and since < call.sent < reported
                for call in record.calls("event", target=area)
            )
        if not has_cause:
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
