"""Scenarios aimed at work that flexgate puts off, skips or keeps from before, to save time."""

from fleet import PATCHES, WEATHERS
from script import FAULTS, Script


def standby(script: Script) -> None:
    """A scheduler that has prepared little must publish, while what the gate froze is withdrawn.

    The schedule is then read back from replicas that had to copy it.
    """
    rng = script.rng
    for turn in range(8):
        at_s = 5 * turn
        script.storm(at_s, 1.5)
        gate = at_s + rng.choice((0.8, 1.6, 3))
        script.add(gate, "gate")
        blow = rng.choice(("kill", "pause", "cut", "cut-in", "cut-out"))
        script.add(gate + rng.choice((-0.4, -0.02, 0, 0.05)), blow, "active-scheduler", 2)
        if turn % 3 == 2:
            for scheduler in ("scheduler-1", "scheduler-2"):
                script.add(gate + 0.4, "kill", scheduler, rng.uniform(0, 1))
        for area in rng.sample(script.fleet.areas, 3):
            script.add(gate + rng.uniform(0, 0.6), "weather", area, f"weather/{area}-patch0.csv")
        script.add(gate + rng.uniform(0, 0.3), "corrupt", script.replica(turn))
        script.add(at_s + 4, "wait", value="published")
        script.add(at_s + 4, "wipe", script.replica(turn), 0)
        script.add(at_s + 4.5, "wait", value="healed")
    script.add(40, "gate", value="ready")


def early(script: Script) -> None:
    """Gates come before slow areas' full summaries, and areas die with a coarse one named."""
    rng, areas = script.rng, script.fleet.areas
    for area in areas[::2]:
        script.add(0, "slow", area, rng.choice((10, 30, 100)))
    for at_s in range(0, 40, 5):
        script.storm(at_s, 0.2)
        gate = at_s + rng.choice((0.5, 1.5, 2.5, 3.5))
        script.add(gate, "gate")
        script.switch(gate - rng.uniform(0, 0.5), rng.choice(list(script.fleet.ties)))
        for area in rng.sample(areas, len(areas) // 4):
            blow = rng.choice(("kill", "kill", "pause", "tear", "full-disk"))
            script.add(gate + rng.choice((-0.3, 0.02, 0.1, 0.3)), blow, area, 0.5)
        script.add(at_s + 4.5, "wait", value="results")
    for area in areas[::2]:
        script.add(40, "slow", area, 1)
    script.add(40, "wait", value="healed")
    script.add(40, "gate", value="ready")


def bursts(script: Script) -> None:
    """Forecasts land milliseconds apart, also while their area starts or stands still.

    Each gate must name a summary of the last one.
    """
    rng = script.rng
    for at_s in range(0, 24, 2):
        for area in script.fleet.areas:
            when = at_s + rng.uniform(0, 0.3)
            if rng.random() < 0.4:
                script.add(when, rng.choice(("pause", "kill")), area, rng.choice((0, 0.02, 0.6)))
            for number in rng.sample(range(WEATHERS), rng.randint(2, 5)):
                when += rng.choice((0, 0.001, 0.009, 0.011, 0.05))
                script.add(when, "weather", area, f"weather/{area}-{number}.csv")
        script.add(at_s + 1, "wait", value="healed")
        script.add(at_s + 1, "gate", value="ready")
        script.add(at_s + 1, "wait", value="results")


def onward(script: Script) -> None:
    """Many cycles go on from the last one's work, which a patch, a switch or a fault outdates."""
    rng = script.rng
    for at_s in range(30):
        for area in rng.sample(script.fleet.areas, 2):
            script.add(at_s, "weather", area, f"weather/{area}-patch{rng.randrange(PATCHES)}.csv")
        if at_s % 3 == 1:
            script.switch(at_s, rng.choice(list(script.fleet.ties)))
        if at_s % 3 == 2:
            script.add(at_s, rng.choice(FAULTS), rng.choice(script.fleet.areas), 0.1)
        script.add(at_s + 0.2, "wait", value="healed")
        script.add(at_s + 0.2, "gate", value="ready")
        script.add(at_s + 0.2, "wait", value="results")
