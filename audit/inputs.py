"""What a fleet folder says, for comparing a drill's record with the truth."""

import csv
from collections import defaultdict
from pathlib import Path

from fleet import TIE_BUS, rows


def read_csv(path: Path) -> list[dict[str, str]]:
    if not path.exists():
        return []
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def area_ids(fleet: Path) -> set[str]:
    return {path.name for path in (fleet / "areas").iterdir()}


def neighbours(fleet: Path) -> dict[str, list[str]]:
    """Each tie's two areas, with its first feeder first."""
    pairs = defaultdict(list)
    for row in sorted(read_csv(fleet / "ties.csv"), key=lambda row: row["closed"] != "1"):
        pairs[row["tie"]].append(row["area"])
    return dict(pairs)


def is_own_feeder(area: Path) -> bool:
    return (area / "network.m").read_text().startswith("function mpc = audit")


def lossless_plan(area: Path, forecast: Path, feeds_tie: bool) -> dict[str, float]:
    """The planned P of one of the audit's own feeders, by the start of each period."""
    fixed = sum(float(row[2]) for row in rows((area / "network.m").read_text(), "bus"))
    sign = {"load": 1, "charger": 1, "solar": -1, "battery": 0}
    devices = [
        (sign[device["kind"]] * float(device["p_mw"]), device["profile"])
        for device in read_csv(area / "devices.csv")
        if feeds_tie or int(device["bus"]) != TIE_BUS
    ]
    return {
        row["time"]: fixed * float(row["load"])
        + sum(p_mw * float(row.get(profile, 1)) for p_mw, profile in devices)
        for row in read_csv(forecast)
    }
