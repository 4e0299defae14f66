"""Areas as descriptions, and the folders that hold them."""

import json
import os
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np

T0 = datetime(2027, 6, 1, tzinfo=UTC)


COLUMNS = [
    "id",
    "bus",
    "kind",
    "p_mw",
    "q_mvar",
    "s_mva",
    "e_mwh",
    "soc",
    "efficiency",
    "profile",
    "limit_profile",
    "q_profile",
    "p_min_mw",
]


def stamp(t):
    return (T0 + timedelta(minutes=15 * t)).strftime("%Y-%m-%dT%H:%M:%SZ")


def write_area(s, folder):
    """buses: [Gs, Bs, Vmin, Vmax], from number 1, the interface. branches: [from, to, r, x, b, rateA, ratio, shift]."""
    folder = Path(folder)
    folder.mkdir(parents=True, exist_ok=True)
    toml = 'id = "a"\noperator = "o"\nnetwork = "network.m"\n'
    for key, value in s["settings"].items():
        toml += f"{key} = {json.dumps(value).replace('Infinity', 'inf')}\n"
    (folder / "area.toml").write_text(toml)
    m = f"function mpc = a\nmpc.version = '2';\nmpc.baseMVA = {s['base']!r};\nmpc.bus = [\n"
    for i, (g, b, lo, hi) in enumerate(s["buses"]):
        m += f"{i + 1} {1 if i else 3} 0 0 {g!r} {b!r} 1 1 0 20 1 {hi!r} {lo!r};\n"
    m += f"];\nmpc.gen = [\n1 0 0 0 0 {s.get('vg', 1.0)!r} 100 1 0 0;\n];\nmpc.branch = [\n"
    for f, t, r, x, b, rate, ratio, shift in s["branches"]:
        m += f"{f} {t} {r!r} {x!r} {b!r} {rate!r} 0 0 {ratio!r} {shift!r} 1 -360 360;\n"
    (folder / "network.m").write_text(m + "];\n")
    cell = lambda v: f"{v:.12e}" if isinstance(v, float) else str(v)
    rows = [",".join(cell(d.get(c, "")) for c in COLUMNS) for d in s["devices"]]
    (folder / "devices.csv").write_text("\n".join([",".join(COLUMNS)] + rows) + "\n")
    names = list(s["profiles"])
    rows = [
        ",".join([stamp(t)] + [f"{s['profiles'][n][t]:.6f}" for n in names])
        for t in range(s["periods"])
    ]
    (folder / "profiles.csv").write_text("\n".join([",".join(["time"] + names)] + rows) + "\n")


def town(devices, settings=None, periods=96):
    """Three buses at 20 kV in a row, with no ratings, and a town of up to 8 MW at the second."""
    t = np.arange(periods)
    profiles = dict(
        demand=0.7 - 0.3 * np.cos(t / 48 * np.pi),
        sun=np.clip(np.sin((t - 24) / 48 * np.pi), 0, 1) * (t >= 24) * (t <= 72),
        wind=0.6 + 0.3 * np.sin(t / 9),
    )
    return dict(
        base=100.0,
        periods=periods,
        settings=settings or {},
        buses=[[0.0, 0.0, 0.9, 1.1]] * 3,
        branches=[[1, 2, 0.03, 0.18, 0.0, 0.0, 0.0, 0.0], [2, 3, 0.09, 0.12, 0.0, 0.0, 0.0, 0.0]],
        profiles=profiles,
        devices=[dict(id="town", bus=2, kind="load", p_mw=8.0, q_mvar=2.0, profile="demand")]
        + devices,
    )


def battery(name, bus, p, q, e):
    return dict(
        id=name, bus=bus, kind="battery", p_mw=float(p), q_mvar=float(q), e_mwh=float(e), soc=0.5
    )


def city(districts=2, side=16, feeds=4, seed=1, length=1.0, plants=1.0, rating=0.187):
    random, t = np.random.default_rng(seed), np.arange(104)
    s = town([], {"interface_voltage_pu": [1.02, 1.03]}, periods=104)
    s["base"], s["devices"] = 1.0, []
    s["profiles"]["cars"] = 0.15 + 0.25 * np.exp(-(((t % 96 - 76) / 10) ** 2))
    s["buses"] = [[0.0, 0.0, 0.9, 1.1]] * 2
    s["branches"] = [
        [1, 2, 0.004 / 6.3, 0.08 / 6.3, 0.0, 6.3, 1.0, 0.0],
        [1, 2, 0.005 / 4, 0.075 / 4, 0.0, 4.0, 1.0, 0.0],
    ]

    def bus(least=0.92, most=1.08):
        s["buses"].append([0.0, 0.0, least, most])
        return len(s["buses"])

    def branch(a, b, z, rating, ratio=0.0):
        s["branches"].append([a, b, float(z.real), float(z.imag), 0.0, rating, ratio, 0.0])

    def device(at, kind, **figures):
        s["devices"].append(
            dict(
                id=f"{kind}{at}",
                bus=at,
                kind=kind,
                **{k: v if isinstance(v, str) else float(v) for k, v in figures.items()},
            )
        )

    for _ in range(districts):
        ring = [2] + [bus(0.95, 1.06) for _ in range(feeds)] + [2]
        for a, b in zip(ring, ring[1:]):
            branch(a, b, (0.16 + 0.11j) * random.uniform(0.5, 1.5) / 400, 11.0)
        junction = np.array([bus() for _ in range(side * side)]).reshape(side, side)
        streets = list(zip(junction[:, :-1].flat, junction[:, 1:].flat)) + list(
            zip(junction[:-1].flat, junction[1:].flat)
        )
        for a, b in streets:  # 150 mm2 aluminium, 40 to 90 m
            branch(
                int(a), int(b), (0.208 + 0.08j) * length * random.uniform(0.04, 0.09) / 0.16, rating
            )
        spots = [(i, j) for i in (side // 4, 3 * side // 4) for j in (side // 4, 3 * side // 4)]
        for at, spot in zip(ring[1:-1], spots):
            branch(at, int(junction[spot]), (0.01 + 0.039j) / 0.63, 0.63, 1.0)
        for at in map(int, junction.flat):
            p = random.uniform(0.004, 0.014)
            device(at, "load", p_mw=p, q_mvar=0.3 * p, profile="demand")
            if random.random() < 0.5:
                p = plants * random.uniform(0.01, 0.04)
                device(at, "solar", p_mw=p, q_mvar=0.44 * p, s_mva=p, profile="sun")
            if random.random() < 0.3:
                p = plants * random.uniform(0.005, 0.03)
                device(
                    at,
                    "battery",
                    p_mw=p,
                    q_mvar=0.44 * p,
                    s_mva=p,
                    e_mwh=2 * p,
                    soc=0.5,
                    efficiency=0.95,
                )
            if random.random() < 0.25:
                device(at, "charger", p_mw=0.022, e_mwh=0.02, profile="cars")
    return s


def drop_forecast_errors(fleet):
    """Leaves a generated fleet's settings the same, whichever release made it."""
    if os.environ.get("STATED_ERRORS"):
        return
    for settings in fleet.glob("areas/*/area.toml"):
        lines = settings.read_text().splitlines(keepends=True)
        settings.write_text("".join(it for it in lines if not it.startswith("forecast_error")))
