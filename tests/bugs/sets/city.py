"""A city: two parallel 110/20 kV transformers, 20 kV rings, and meshed 0.4 kV street grids that several transformers feed."""

from lib import *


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
