"""The events that the audit plays. Each scenario fills a script for a fleet."""

from collections.abc import Callable

from fleet import PATCHES, WEATHERS
from script import FAULTS, Script
from shortcuts import bursts, early, onward, standby


def empty(script: Script) -> None:
    """No rows at all."""


def calm(script: Script) -> None:
    """No faults: a storm, weather that changes nothing, a switch, then gates back to back."""
    script.storm(0)
    script.add(0, "gate", value="ready")
    for tie, pair in script.fleet.ties.items():
        script.add(6, "switch", tie, pair[1])
    script.add(6, "gate", value="ready")
    for _ in range(4):
        script.add(12, "gate")
    for area in script.fleet.areas * 2:
        script.add(16, "weather", area, f"weather/{area}-same.csv")
    script.add(16, "gate", value="ready")
    script.add(16, "gate", value="ready")


def leaders(script: Script) -> None:
    """Each fault hits the leader in a storm and at a gate, and then the active scheduler."""
    for index, fault in enumerate(FAULTS):
        at_s = 12 * index
        script.storm(at_s, 2)
        script.add(at_s + 1, fault, "leader", 1.5)
        script.add(at_s + 6, "gate")
        script.add(at_s + 6 + script.rng.choice((0, 0.01, 0.05)), fault, "leader", 2)
        script.add(at_s + 10, "gate")
        script.add(at_s + 10, fault, "active-scheduler", 3)
    script.add(66, "gate", value="ready")


def majority(script: Script) -> None:
    """A minority loses its disks together, a majority stops, and then everything dies."""
    replicas = [f"registry-{number}" for number in range(1, script.replicas + 1)]
    minority = script.replicas // 2
    for index, fault in enumerate(FAULTS):
        at_s = 12 * index
        script.storm(at_s, 3)
        count = minority if fault in ("wipe", "rollback") else minority + 1
        for replica in script.rng.sample(replicas, count):
            script.add(at_s + 2, fault, replica, 3)
        script.add(at_s + 2 + script.rng.uniform(-0.1, 1), "gate")
    script.storm(60, 1)
    script.add(62, "gate")
    for process in [*replicas, "scheduler-1", "scheduler-2", *script.fleet.areas]:
        script.add(62.05, "kill", process, script.rng.randint(1, 4))
    script.add(70, "gate", value="ready")


def rolling(script: Script) -> None:
    """Every replica in turn loses its disk, twice over, while storms never stop."""
    for turn in range(2 * script.replicas):
        at_s, replica = 5 * turn, f"registry-{turn % script.replicas + 1}"
        script.storm(at_s, 1)
        script.add(at_s + script.rng.uniform(1, 2), script.rng.choice(FAULTS[3:]), replica, 0.5)
        if turn % 2:
            script.add(at_s + 4.5, "gate")
    script.add(10 * script.replicas + 2, "gate", value="ready")


def areas(script: Script) -> None:
    """Areas fail around gates, some for several cycles, while others are slow."""
    for area in script.fleet.areas[-3:]:
        script.add(0, "slow", area, 30)
    for at_s in range(0, 36, 6):
        script.storm(at_s, 2)
        script.add(at_s + 4, "gate")
        for area in script.rng.sample(script.fleet.areas, len(script.fleet.areas) // 3):
            when = at_s + 4 + script.rng.choice((-2, -0.01, 0, 0.05, 0.1, 0.2, 0.4))
            script.add(when, script.rng.choice(FAULTS), area, script.rng.choice((0, 1, 3, 14)))
    for area in script.fleet.areas[-3:]:
        script.add(36, "slow", area, 1)
    script.add(50, "gate", value="ready")


def ties(script: Script) -> None:
    """Ties flap and switch before, at and after gates, with one or both neighbours down."""
    for at_s in range(0, 42, 6):
        script.add(at_s + 4, "gate")
        for tie, pair in script.fleet.ties.items():
            when = at_s + 4 + script.rng.choice((-3, -0.3, -0.01, 0, 0.02, 0.1, 0.5))
            for flap in range(script.rng.choice((1, 1, 2, 9))):
                script.switch(when + 0.03 * flap, tie)
            for area in script.rng.sample(pair, script.rng.choice((0, 0, 1, 2))):
                script.add(when - 0.5, script.rng.choice(FAULTS), area, 2)
    script.add(22, "kill", "leader", 2)
    script.add(46, "gate", value="ready")


def infeasible(script: Script) -> None:
    """An area's forecast becomes impossible for two gates, and then possible again."""
    area = script.fleet.areas[0]
    script.add(0, "weather", area, f"weather/{area}-impossible.csv")
    script.add(4, "gate")
    script.add(5, "kill", area, 1)
    script.add(9, "gate")
    script.add(12, "weather", area, f"weather/{area}-0.csv")
    script.add(12, "gate", value="ready")


def chaos(script: Script) -> None:
    """Everything at once, except that only a fixed minority of replicas ever loses its disk."""
    fragile = [f"registry-{number}" for number in range(1, script.replicas // 2 + 1)]
    servers = ["leader", "active-scheduler", "scheduler-1", "scheduler-2", "registry-3"]
    for at_s in range(0, 48, 6):
        script.storm(at_s, 4)
        script.add(at_s + 5, "gate")
        for _ in range(3):
            when = at_s + script.rng.uniform(0, 6)
            script.add(when, script.rng.choice(FAULTS), script.rng.choice(script.fleet.areas), 3)
            script.switch(when, script.rng.choice(list(script.fleet.ties)))
        for when in (at_s + script.rng.uniform(0, 4), at_s + 5 + script.rng.uniform(0, 0.2)):
            script.add(when, script.rng.choice(FAULTS[:3]), script.rng.choice(servers), 2)
        disk_fault = script.rng.choice(FAULTS[3:])
        script.add(at_s + script.rng.uniform(0, 6), disk_fault, script.rng.choice(fragile), 1)
    script.add(54, "gate", value="ready")


def peak(script: Script) -> None:
    """For large fleets: few gates, with the faults inside one storm and at the gate after it."""
    script.storm(0)
    for tie in script.fleet.ties:
        script.switch(script.rng.uniform(0, 12), tie)
    for area in script.rng.sample(script.fleet.areas, len(script.fleet.areas) // 10):
        script.add(script.rng.uniform(0, 12), script.rng.choice(FAULTS), area, 3)
    script.add(2, "wipe", "leader", 2)
    script.add(7, "pause", "leader", 2)
    script.add(10, "gate")
    script.add(10, "kill", "active-scheduler", 3)
    script.add(10.1, "cut", "leader", 3)
    script.add(18, "gate", value="ready")


def refusals(script: Script) -> None:
    """Gates cut storms short, so uploads are refused or repeated. Then every disk is lost."""
    for turn in range(14):
        at_s = 1.5 * turn
        script.storm(at_s, 1.5)
        script.add(at_s + script.rng.uniform(0.2, 1.2), "gate")
        script.switch(at_s + script.rng.uniform(0, 1), script.rng.choice(list(script.fleet.ties)))
        for area in script.rng.sample(script.fleet.areas, 3):
            cut = script.rng.choice(("cut-in", "cut-out"))
            script.add(at_s + script.rng.uniform(0, 1), cut, area, script.rng.choice((0.5, 2, 5)))
        if turn % 4 == 1:
            script.add(at_s, script.rng.choice(FAULTS[:3]), script.replica(turn // 4), 5)
    for turn in range(script.replicas):
        script.add(24, "wait", value="healed")
        script.add(24, "wipe", script.replica(turn), 0)
    script.add(25, "gate", value="ready")


def disks(script: Script) -> None:
    """Disks are lost in storms as fast as replicas recover, and restarts interrupt recovery."""
    for turn in range(3 * script.replicas):
        at_s = 2 * turn
        script.storm(at_s, 0.5)
        when = at_s + script.rng.uniform(0.2, 1)
        for other in range(script.replicas // 2):
            replica = script.replica(turn * (script.replicas // 2) + other)
            script.add(when, script.rng.choice(("wipe", "wipe", "rollback", "tear")), replica, 0)
        again = script.rng.choice(("leader", "*", script.replica(turn * (script.replicas // 2))))
        script.add(when + script.rng.uniform(0.02, 0.3), "kill", again, 0.2)
        script.add(at_s + 1.4, "gate")
        script.add(at_s + 1.9, "wait", value="healed")
    script.add(6 * script.replicas, "gate", value="ready")


def elections(script: Script) -> None:
    """Leaders and publishers fall one after another, to one-way cuts and jumping clocks too."""
    blows = ("kill", "pause", "cut", "cut-in", "cut-out", "full-disk")
    for turn in range(10):
        at_s = 4 * turn
        script.storm(at_s, 2)
        script.add(at_s + 3, "gate")
        for when in (at_s + script.rng.uniform(0, 2), at_s + 3 + script.rng.uniform(0, 0.4)):
            script.add(when, script.rng.choice(blows), "leader", script.rng.uniform(0.3, 1.8))
        when = at_s + 3 + script.rng.uniform(0, 0.3)
        script.add(when, script.rng.choice(blows[:5]), "active-scheduler", 2)
        script.add(at_s + 1, "cut", f"{script.replica(turn)}/{script.replica(turn + 1)}", 3)
        script.add(at_s, "clock", script.replica(turn), script.rng.choice((-60, 0, 3600)))
    script.add(44, "gate", value="ready")


def turns(script: Script) -> None:
    """Most areas stop while they hold or await a core, and stay stopped past the gate."""
    for at_s in (0, 20):
        script.storm(at_s)
        for area in script.rng.sample(script.fleet.areas, 3 * len(script.fleet.areas) // 4):
            fault = script.rng.choice(("pause", "pause", "kill", "cut"))
            script.add(at_s + script.rng.uniform(0.06, 0.4), fault, area, 17)
        script.add(at_s + 15, "gate")
    script.add(38, "gate", value="ready")


def updates(script: Script) -> None:
    """Weather changes a few periods at a time, so that areas keep the rest of their proofs."""
    for at_s in range(0, 24, 4):
        for area in script.fleet.areas:
            for _ in range(script.rng.randint(1, 3)):
                file = f"weather/{area}-patch{script.rng.randrange(PATCHES)}.csv"
                script.add(at_s + script.rng.uniform(0, 3), "weather", area, file)
        area = script.rng.choice(script.fleet.areas)
        script.add(at_s + script.rng.uniform(0, 3), script.rng.choice(FAULTS), area, 0.5)
        script.switch(at_s + script.rng.uniform(0, 3), script.rng.choice(list(script.fleet.ties)))
        script.add(at_s + 3.6, "gate", value="ready")
        script.add(at_s + 3.6, "wait", value="results")


def handovers(script: Script) -> None:
    """Ties switch just after the results, before busy areas have declared their new exchange."""
    for turn in range(8):
        at_s = 3 * turn
        script.add(at_s, "gate", value="ready")
        script.add(at_s, "wait", value="published")
        for area in script.fleet.areas[len(script.fleet.areas) // 2 :]:
            script.add(at_s, "weather", area, f"weather/{area}-{turn % WEATHERS}.csv")
        for tie, pair in script.fleet.ties.items():
            script.add(at_s + script.rng.uniform(0, 0.3), "switch", tie, pair[(turn + 1) % 2])
            # Saving it again makes both summaries stale, so the next gate shows their fallbacks.
            script.add(at_s + 2.4, "switch", tie, pair[(turn + 1) % 2])
        script.add(at_s + 2.5, "gate")
        script.add(at_s + 2.5, "wait", value="results")
    script.add(24, "gate", value="ready")


def races(script: Script) -> None:
    """A tie switches, and its neighbours stop briefly, within moments of each step of a cycle."""
    rng, feeders = script.rng, {tie: pair[0] for tie, pair in script.fleet.ties.items()}
    for at_s in range(1, 25, 2):
        steps = (at_s - 0.1, at_s, at_s + 0.2)
        script.add(steps[0], "gate", value=rng.choice(("", "ready")))
        script.add(steps[1], "wait", value="published")
        script.add(steps[2], "wait", value="results")
        for tie, pair in script.fleet.ties.items():
            when = rng.choice(steps) + rng.choice((0, 0.01, 0.05))
            for area in rng.sample(pair, rng.choice((0, 1, 1, 2))):
                blow = rng.choice((*FAULTS, "cut", "cut-in", "cut-out"))
                lasts = rng.choice((0.05, 0.3, 0.7))
                script.add(when - rng.choice((0, 0.02, 0.15)), blow, area, lasts)
            feeders[tie] = pair[feeders[tie] == pair[0]]
            script.add(when, "switch", tie, feeders[tie])
        script.add(at_s + 0.3, "wait", value="healed")
        shown = at_s + rng.choice((0.3, 0.4, 1))
        if rng.random() < 0.3:
            script.add(shown, "gate", value="ready")
        else:
            # Saving it again makes both summaries stale, so the gate shows their fallbacks.
            for tie, feeder in feeders.items():
                script.add(shown, "switch", tie, feeder)
            script.add(shown, "gate")
        script.add(shown, "wait", value="results")
    script.add(26, "gate", value="ready")


SCENARIOS: dict[str, Callable[[Script], None]] = {
    scenario.__name__: scenario
    for scenario in (
        *(empty, calm, leaders, majority, rolling, areas, ties, infeasible, chaos, peak),
        *(refusals, disks, elections, turns, updates, handovers, races),
        *(standby, early, bursts, onward),
    )
}
