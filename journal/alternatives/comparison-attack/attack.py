"""Holds blended boxes against AC power flows on seeded random trees.

python attack.py [SEEDS]            fails if any state lies outside its bounds
python attack.py SEEDS --faults     fails if some planted fault is never caught
"""

import sys
from collections import Counter

import numpy as np
from boxes import Box, Lines, Prover
from plant import Array, Plant, State, draw_plant, solve

TOLERANCE = 1e-8
FAULTS = [
    "each witness has its own lines",
    "loss clipped at 0",
    "curves met at the same end",
    "root taken as straight",
    "steep lines",
    "no dip inside the band",
    "negative x compared",
    "eta bounds every flow",
    "no charging",
    "no charging in a rating",
    "no shortfall",
    "no surplus",
    # No seed up to 4,000 catches this one, since the drift has much to spare. See examples.py.
    "curves taken to damp every bus",
]


def injected(plant: Plant, outputs: Array) -> Array:
    return np.asarray(plant.fixed + outputs - 1j * plant.bend * (outputs.real - plant.knee).clip(0))


def fit(prover: Prover, states: list[State], outputs: Array) -> Lines:
    """Each knee gets the slope of the chord across it."""

    def share(values: Array, knee: Array) -> Array:
        over, under = (values.max(0) - knee).clip(0), (knee - values.min(0)).clip(0)
        return np.asarray(over / (over + under + 1e-12))

    plant, v = prover.plant, np.array([abs(it.voltage) for it in states])
    shares = [1 - share(v[..., None], plant.feet + plant.widths), share(v[..., None], plant.feet)]
    tangent = np.mean([it.flow for it in states] / (v * prover.ratio) ** 2, axis=0)
    return Lines(np.array(shares), v.mean(0), tangent, share(outputs.real, plant.knee))


def outside(bounds: Array, values: Array) -> float:
    return float(np.maximum(bounds[0] - values, values - bounds[1]).max())


def attack(seed: int, fault: str, tally: Counter[str]) -> dict[str, float]:
    """How far any state of one random cell lay outside each kind of bound."""
    draw = np.random.default_rng(seed)
    plant = draw_plant(draw)
    prover, n, count = Prover(plant, fault), len(plant.z), int(draw.integers(1, 5))
    spread = draw.choice([0.01, 0.1, 0.4]) * draw.normal(size=(count, 2, n, 2)) @ [0.6, 0.3j]
    spread[:, 1] = spread[:, 0] if draw.random() < 0.5 else spread[:, 1]
    outputs = ((draw.uniform(-0.1, 0.25, n) + spread) * (np.arange(n) > 0)).reshape(-1, n)
    ends, middles = np.tile([0, 1], count), plant.band.mean(1)
    solved = [
        solve(plant, injected(plant, own), np.r_[plant.band[0, end], middles[1:]])
        for own, end in zip(outputs, ends, strict=True)
    ]
    states = [it for it in solved if it]
    if len(states) < len(solved):
        tally["cells whose witnesses have no power flow"] += 1
        return {}
    lines = [fit(prover, states, outputs)] * len(states)
    if draw.random() < 0.3:
        wild = Lines(
            draw.random((2, n, 3)), draw.uniform(0.8, 1.2, n), -lines[0].tangent, draw.random(n)
        )
        lines = [
            Lines(*(a if draw.random() < 0.5 else b for a, b in zip(wild, lines[0], strict=True)))
        ] * len(states)
    if fault == "each witness has its own lines":
        lines = [fit(prover, [it], own[None]) for it, own in zip(states, outputs, strict=True)]
    dip = np.array([np.ptp(plant.band[0]) ** 2 / 4 * (fault != "no dip inside the band"), 0])
    boxes = [
        prover.enclose(own, outputs[k], plant.band[0, ends[k]] ** 2 - dip, 1)
        for k, own in enumerate(lines)
    ]
    found = [it for it in boxes if it]
    if len(found) < len(boxes):
        tally["cells with no boxes"] += 1
        return {}
    stacked: Array = np.array(found)
    radius = prover.below @ plant.radius
    hull = np.array([*(abs(stacked[:, 1:3]).max((0, 2)) + radius), stacked[:, 0].min((0, 1))])
    contracts = prover.contraction(hull) < 1
    drift = prover.drift(hull) if contracts else None
    tally["cells that contract" if contracts else "cells with boxes but no contraction"] += 1
    currents, worst = np.array([prover.currents(it) for it in found]), dict[str, float]()

    def note(kind: str, excess: float) -> None:
        worst[kind] = max(worst.get(kind, -np.inf), float(excess))

    for _ in range(6):
        t = draw.choice([0, 1, 0.5, draw.random()])
        weights = np.kron(draw.dirichlet(np.full(count, draw.choice([0.2, 3]))), [1 - t, t])
        box, blend = Box(*np.tensordot(weights, stacked, 1)), weights @ outputs
        is_high = draw.random((3, n)) < draw.choice([0, 0.5, 1], (3, 1))
        held = np.where(is_high[0], plant.band[:, 1], plant.band[:, 0])
        held[0] = plant.band[0] @ [1 - t, t]
        made = (
            np.where(is_high[1], blend.real, np.minimum(blend.real, plant.firm)) + 1j * blend.imag
        )
        given = injected(plant, made) + np.where(is_high[2], 1, -1) * plant.miss
        errors = plant.radius * np.exp(2j * np.pi * draw.random(draw.choice([1, n])))
        state = solve(plant, given + errors, held)
        if not state:
            tally["blends that the power flow failed on"] += 1
            continue
        tally["states"] += 1
        w = (abs(state.voltage) * prover.ratio) ** 2
        flow = state.flow - prover.below @ errors
        note("voltage", outside(box.w, w))
        note("flow or exchange", max(outside(box.p, flow.real), outside(box.q, flow.imag)))
        note("loss", outside(box.loss, abs(state.flow) ** 2 / w))
        power, voltage = np.tensordot(weights, currents, 1)
        note("current", (state.currents - power / voltage).max())
        if drift and plant.radius.any() and (calm := solve(plant, given, held)):
            tally["drifts"] += 1
            moved = abs(w - (abs(calm.voltage) * prover.ratio) ** 2), abs(state.flow - calm.flow)
            note("drift", (np.array(moved) - drift).max())
        if contracts and (
            other := solve(plant, given + errors, held, draw.normal(0, 0.3, 2 * n - 2))
        ):
            sizes = (
                abs(other.flow.real),
                abs(other.flow.imag),
                (abs(other.voltage) * prover.ratio) ** 2,
            )
            is_within = (sizes[:2] <= hull[:2] + TOLERANCE).all() and (
                sizes[2] >= hull[2] - TOLERANCE
            ).all()
            tally["far starts that ended within the hull" if is_within else "other solutions"] += 1
            note("second solution", is_within * abs(other.flow - state.flow).max())
    return worst


def main(seeds: int, has_faults: bool) -> bool:
    tally, worst, is_sound = Counter[str](), dict[str, float](), True
    for fault in FAULTS if has_faults else []:
        tries = ((seed, attack(seed, fault, tally)) for seed in range(seeds))
        caught = next((it for it in tries if max(it[1].values(), default=0) > TOLERANCE), None)
        said = f"seed {caught[0]}, by {max(caught[1].values()):.1e}" if caught else "NOT CAUGHT"
        print(f"{fault}: {said}", flush=True)
        is_sound &= caught is not None
    for seed in range(0 if has_faults else seeds):
        for kind, excess in attack(seed, "", tally).items():
            worst[kind] = max(worst.get(kind, -np.inf), excess)
            if not excess <= TOLERANCE:
                print(f"seed {seed}: {kind} is out by {excess:.1e}", flush=True)
                is_sound = False
    if not has_faults:
        print(dict(tally), {kind: f"{it:.1e}" for kind, it in worst.items()})
    return is_sound


if __name__ == "__main__":
    with np.errstate(all="ignore"):
        sys.exit(not main(int((sys.argv[1:] or ["300"])[0]), "--faults" in sys.argv))
