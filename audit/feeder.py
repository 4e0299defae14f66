"""A small radial area and a three-bus transmission grid, written from the file formats alone."""

import math
import random
from datetime import UTC, datetime, timedelta
from pathlib import Path

START = datetime(2027, 6, 1, 9, tzinfo=UTC)
PERIOD = timedelta(minutes=15)
BUSES = 30
DEVICE_COLUMNS = "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,limit_profile"


def bus_row(bus: int, kind: int = 1, p_mw: float = 0, q_mvar: float = 0) -> str:
    return f"{bus} {kind} {p_mw} {q_mvar} 0 0 1 1 0 20 1 1.1 0.9;\n"


def branch_row(start: int, end: int, r: float, x: float, rating: float) -> str:
    return f"{start} {end} {r} {x} 0 {rating} 0 0 0 0 1 -360 360;\n"


def case(base_mva: float, **tables: str) -> str:
    head = f"function mpc = audit\nmpc.version = '2';\nmpc.baseMVA = {base_mva};\n"
    return head + "".join(f"mpc.{name} = [\n{rows}];\n" for name, rows in tables.items())


def forecast() -> str:
    rows = ["time,load,depot,sun"]
    for period in range(192):
        time = START + period * PERIOD
        hour = time.hour + time.minute / 60
        load = 0.7 + 0.25 * math.sin((hour - 12) * math.pi / 12)
        sun = max(0.0, math.sin((hour - 6) * math.pi / 12))
        rows.append(f"{time:%Y-%m-%dT%H:%M:%SZ},{load:.4f},{load:.4f},{sun:.4f}")
    return "\n".join(rows) + "\n"


def write_feeder(folder: Path, rng: random.Random) -> None:
    """Its impedances are low, so its planned exchange is close to the sum of its devices."""
    folder.mkdir(parents=True)
    others = range(2, BUSES + 1)
    buses = "".join(bus_row(bus, 1, round(rng.uniform(0.05, 0.2), 3), 0.03) for bus in others)
    branches = "".join(
        branch_row(rng.randint(max(1, bus - 6), bus - 1), bus, 0.002, 0.003, 8) for bus in others
    )
    slack = "1 0 0 99 -99 1.02 10 1 99 -99;\n"
    network = case(10, bus=bus_row(1, 3) + buses, gen=slack, branch=branches)
    (folder / "network.m").write_text(network)
    devices = [
        DEVICE_COLUMNS,
        f"field,{rng.choice(others)},solar,3,1,3.1,,,,sun,",
        f"roofs,{rng.choice(others)},solar,1,,,,,,sun,",
        f"store,{rng.choice(others)},battery,1,0.8,1.2,2,0.5,0.95,,",
        f"depot,{rng.choice(others)},charger,0.5,,,0.6,,,depot,",
    ]
    (folder / "devices.csv").write_text("\n".join(devices) + "\n")
    (folder / "profiles.csv").write_text(forecast())


def three_bus_grid(areas: int) -> str:
    """A cheap generator behind a line that congests, and a dear one beside the load."""
    size = 10 * areas + 50
    return case(
        100,
        bus=bus_row(1, 3) + bus_row(2, 2, size / 5, size / 25) + bus_row(3, 1, size / 2, size / 10),
        gen="".join(f"{bus} 0 0 {size} {-size} 1.02 100 1 {3 * size} 0;\n" for bus in (1, 2)),
        branch="".join(
            branch_row(start, end, 0.5 / size, 5 / size, rating * size)
            for start, end, rating in ((1, 2, 1.0), (1, 3, 0.45), (2, 3, 1.5))
        ),
        gencost=f"2 0 0 3 {20 / size} 15 0;\n2 0 0 3 {40 / size} 90 0;\n",
    )
