"""Builds a fleet folder: areas, ties with stores between pairs of them, weather and a grid."""

import random
import re
import shutil
from dataclasses import dataclass
from pathlib import Path

from feeder import branch_row, bus_row, three_bus_grid, write_feeder

TIE_BUS = 90001
TIE_LOAD = complex(0.4, 0.1)
WEATHERS = 6
PATCHES = 6


@dataclass
class Fleet:
    folder: Path
    areas: list[str]
    ties: dict[str, tuple[str, str]]  # The first neighbour feeds it at the start.


def table(network: str, name: str) -> re.Match[str]:
    match = re.search(rf"mpc\.{name}\s*=\s*\[(.*?)\];", network, re.DOTALL)
    assert match, f"the case has no {name} table"
    return match


def rows(network: str, name: str) -> list[list[str]]:
    lines = (line.split("%")[0].replace(";", "") for line in table(network, name)[1].splitlines())
    return [line.split() for line in lines if line.strip()]


def add_tie_section(area: Path, tie: str) -> int:
    """Hangs a bus with a load and a store off the interface, and returns its branch's row."""
    network = (area / "network.m").read_text()
    interface = next(int(row[0]) for row in rows(network, "bus") if row[1] == "3")
    branch = branch_row(interface, TIE_BUS, 0.002, 0.003, 5)
    for name, row in (("bus", bus_row(TIE_BUS)), ("branch", branch)):
        end = table(network, name).end(1)
        network = network[:end] + row + network[end:]
    (area / "network.m").write_text(network)
    with (area / "devices.csv").open("a") as devices:
        devices.write(f"{tie}_load,{TIE_BUS},load,{TIE_LOAD.real},{TIE_LOAD.imag},,,,,,\n")
        devices.write(f"{tie}_store,{TIE_BUS},battery,0.3,0.2,,0.4,0.5,,,\n")
    return len(rows(network, "branch"))


def scaled(forecast: str, columns: set[str], factor: float, periods: slice = slice(None)) -> str:
    header, *lines = (line.split(",") for line in forecast.splitlines())
    for line in lines[periods]:
        for index, name in enumerate(header):
            if name in columns:
                line[index] = f"{float(line[index]) * factor:.5f}"
    return "".join(",".join(line) + "\n" for line in [header, *lines])


def write_weather(fleet: Path, area: str) -> None:
    forecast = (fleet / "areas" / area / "profiles.csv").read_text()
    column = "load" if "load" in forecast.splitlines()[0].split(",") else "G0-A"
    for number in range(WEATHERS):
        weather = scaled(forecast, {column, "depot"}, 0.92 - 0.08 * number)
        (fleet / "weather" / f"{area}-{number}.csv").write_text(weather)
    for number in range(PATCHES):
        periods = slice(14 * number, 14 * number + 1 + 4 * number)
        patched = scaled(forecast, {column, "depot"}, 0.5 if number % 2 else 0.8, periods)
        (fleet / "weather" / f"{area}-patch{number}.csv").write_text(patched)
    (fleet / "weather" / f"{area}-same.csv").write_text(forecast)
    # A charger's share can't be that large.
    (fleet / "weather" / f"{area}-impossible.csv").write_text(scaled(forecast, {column}, 30))


def build(folder: Path, count: int, seed: int, samples: list[Path], grid: Path | None) -> Fleet:
    """Areas are copies of `samples` in turn, or our own feeders if there are none."""
    rng = random.Random(seed)
    areas = [f"n{number:03}" for number in range(1, count + 1)]
    (folder / "weather").mkdir(parents=True)
    for index, area in enumerate(areas):
        home = folder / "areas" / area
        if samples:
            home.mkdir(parents=True)
            for name in ("network.m", "devices.csv", "profiles.csv"):
                shutil.copyfile(samples[index % len(samples)] / name, home / name)
        else:
            write_feeder(home, rng)
        (home / "area.toml").write_text(
            f'id = "{area}"\noperator = "op{index % 3}"\nnetwork = "network.m"\n'
            f"interface_voltage_pu = [1.015, 1.025]\nprice_per_mwh = {rng.randint(5, 60)}\n"
        )
        write_weather(folder, area)

    ties = {f"t{pair}": (areas[2 * pair], areas[2 * pair + 1]) for pair in range(count // 4)}
    lines = ["tie,area,branch,closed"]
    for tie, pair in ties.items():
        for area in pair:
            branch = add_tie_section(folder / "areas" / area, tie)
            lines.append(f"{tie},{area},{branch},{int(area == pair[0])}")
    (folder / "ties.csv").write_text("\n".join(lines) + "\n")

    network = grid.read_text() if grid else three_bus_grid(count)
    (folder / "transmission.m").write_text(network)
    loaded = [row[0] for row in rows(network, "bus") if float(row[2]) > 0]
    interfaces = "".join(f"{area},{rng.choice(loaded)}\n" for area in areas)
    (folder / "interfaces.csv").write_text("area,bus\n" + interfaces)
    return Fleet(folder, areas, ties)
