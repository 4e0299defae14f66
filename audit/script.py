"""The rows of an events.csv, as a scenario adds them."""

import random

from fleet import WEATHERS, Fleet

FAULTS = ("kill", "pause", "cut", "wipe", "rollback")


class Script:
    def __init__(self, fleet: Fleet, replicas: int, seed: int) -> None:
        self.fleet, self.replicas, self.rng = fleet, replicas, random.Random(seed)
        self.rows: list[tuple[float, str, str, object]] = []

    def add(self, at_s: float, event: str, target: str = "", value: object = "") -> None:
        self.rows.append((round(at_s, 3), event, target, value))

    def storm(self, at_s: float, over_s: float = 0) -> None:
        for area in self.fleet.areas:
            file = f"weather/{area}-{self.rng.randrange(WEATHERS)}.csv"
            self.add(at_s + self.rng.uniform(0, over_s), "weather", area, file)

    def switch(self, at_s: float, tie: str) -> None:
        self.add(at_s, "switch", tie, self.rng.choice(self.fleet.ties[tie]))

    def replica(self, turn: int) -> str:
        return f"registry-{turn % self.replicas + 1}"

    def csv(self) -> str:
        ordered = sorted(self.rows, key=lambda row: row[0])
        lines = (",".join(map(str, row)) + "\n" for row in ordered)
        return "at_s,event,target,value\n" + "".join(lines)
