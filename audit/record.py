"""Reads a drill's saved files, and pairs each call with its answer."""

import json
import math
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

Json = dict[str, Any]


@dataclass
class Call:
    request: Json
    answer: Json

    def __getitem__(self, key: str) -> Any:  # noqa: ANN401
        return self.request[key]

    @property
    def ok(self) -> bool:
        return self.answer.get("outcome") == "ok"

    @property
    def refused(self) -> bool:
        return self.answer.get("outcome") == "refused"

    @property
    def sent(self) -> float:
        sent: int = self.request["at_ns"]
        return sent

    @property
    def done(self) -> float:
        """By when it surely took effect."""
        return self.answer["at_ns"] if self.ok else math.inf


def read_lines(path: Path) -> list[Json]:
    return [json.loads(line) for line in path.read_text().splitlines()]


@dataclass
class Record:
    run: Path
    fleet: Path
    lines: list[Json]
    final: Json
    report: Json
    probes: list[Json]
    index: dict[tuple[str, str | None], list[Call]] = field(init=False)

    def __post_init__(self) -> None:
        answers = {line["call"]: line for line in self.lines if "op" not in line}
        requests = (line for line in self.lines if "op" in line)
        self.index = defaultdict(list)
        for request in sorted(requests, key=lambda line: line["at_ns"]):
            call = Call(request, answers.get(request["call"], {}))
            for subject in {None, request.get("area") or request.get("tie")}:
                self.index[request["op"], subject].append(call)

    @classmethod
    def read(cls, fleet: Path, run: Path) -> "Record":
        lines = [line for path in (run / "history").glob("*.jsonl") for line in read_lines(path)]
        final, report = (json.loads((run / f"{n}.json").read_text()) for n in ("final", "report"))
        return cls(run, fleet, lines, final, report, read_lines(run / "probes.jsonl"))

    def calls(self, op: str, subject: str | None = None, **fields: object) -> list[Call]:
        """The calls that may have taken effect, about one area or tie, in the order sent."""
        return [
            call
            for call in self.index.get((op, subject), [])
            if not call.refused and all(call[key] == value for key, value in fields.items())
        ]

    @property
    def schedules(self) -> list[Json]:
        schedules: list[Json] = self.final["schedules"]
        return schedules

    def parts(self) -> list[tuple[Json, str, Json]]:
        return [(s, area, part) for s in self.schedules for area, part in s["areas"].items()]

    def summary(self, area: str, version: int) -> Json:
        summary: Json = json.loads((self.run / "summaries" / area / f"{version}.json").read_text())
        return summary

    def metered(self, area: str, start: datetime) -> int | None:
        """When the meter of an area with a tie first showed that period's setpoint."""
        path = self.run / "history" / f"area-{area}.metered"
        rows = map(str.split, path.read_text().splitlines() if path.exists() else [])
        return next((int(ns) for time, ns in rows if datetime.fromisoformat(time) == start), None)

    def closing(self, cycle: int) -> float:
        """The earliest moment at which that gate can have closed."""
        return min((call.sent for call in self.calls("close", cycle=cycle)), default=math.inf)

    def ended(self, schedule: Json) -> float:
        """By when that schedule was surely published."""
        id_ = schedule["id"]
        witnesses = self.calls("publish", schedule_id=id_) + self.calls("report", schedule_id=id_)
        return min((call.done for call in witnesses), default=math.inf)
