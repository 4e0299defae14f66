"""What a live area's batteries save over one day, as a share of what an ideal trader would.

    PYTHONPATH=tests/bugs python tests/bugs/measures/live_day.py MIX BUSES SEED

The area is generated, less its chargers and its batteries' plans. Forecasts are exact, and the price has two peaks.
Both sides pay the area's price for each MWh moved, and what is left in the batteries counts at the median price.
The trader sees every battery, and has no network and no losses in it.
"""

import json
import math
import re
import statistics
import sys

import numpy as np
from harness import TOP, rows
from harness.processes import flexgate
from harness.quick_day import QuickDay
from harness.script import main
from scipy.optimize import linprog

PERIODS, WEAR = 96, 13


def price(period):
    peak = lambda hour, width: math.exp(-(((period % PERIODS / 4 - hour) / width) ** 2))
    return round(60 + 70 * peak(8, 1.5) + 120 * peak(19, 2), 2)


PRICES = np.array([price(it) for it in range(PERIODS)])
MEDIAN = statistics.median(PRICES)


def ideal(battery, reserve):
    """Its best day, by what it gives and then what it takes in each period."""
    power, size, share, efficiency = (
        float(battery[it]) for it in ("p_mw", "e_mwh", "soc", "efficiency")
    )
    gains = np.hstack([-np.tri(PERIODS) / efficiency, np.tri(PERIODS) * efficiency]) / 4
    room = [size * (1 - share)] * PERIODS + [size * max(share - reserve, 0)] * PERIODS
    costs = np.hstack([WEAR - PRICES, WEAR + PRICES]) / 4 - MEDIAN * gains[-1]
    return -linprog(costs, np.vstack([gains, -gains]), room, bounds=(0, power)).fun


def measure():
    mix, buses, seed = sys.argv[1:4]
    flags = [f"--seed={seed}", f"--mix={mix}", f"--buses={buses}"]
    flexgate("generate", "--areas=1", *flags, "--out=fleet")
    folder = TOP / "fleet/areas/a001"
    devices = [it for it in rows(folder / "devices.csv") if it["kind"] != "charger"]
    batteries = [it for it in devices if it["kind"] == "battery"]
    for battery in batteries:
        battery["profile"] = ""
    lines = [",".join(devices[0]), *(",".join(it.values()) for it in devices), ""]
    (folder / "devices.csv").write_text("\n".join(lines))
    flexgate("summarize", folder, "--out", "summary")
    periods = json.loads((TOP / "summary/summary.json").read_text())["periods"]

    files = {it: (folder / it).read_text() for it in ("area.toml", "network.m", "devices.csv")}
    settings = files["area.toml"].replace('"a001"', '"t"').replace('"op01"', '"op"')
    files["area.toml"] = re.sub("price_per_mwh = .*", f"price_per_mwh = {WEAR}", settings)
    forecast = rows(folder / "profiles.csv")
    row = lambda n: {name: it for name, it in forecast[n % PERIODS].items() if name != "time"}
    day, saved = QuickDay(files, row, price, PERIODS), 0.0
    before = sum(day.held.values())
    for period in range(PERIODS):
        day.play(period)
        less = periods[period]["plan"][0] - day.exchange[0]
        saved += (price(period) * less - WEAR * abs(less)) / 4
    day.go_to(day.at(PERIODS))
    saved += MEDIAN * (sum(day.held.values()) - before)
    reserve = re.findall("battery_reserve = (.*)", settings) or [0]
    most = sum(ideal(it, float(reserve[0])) for it in batteries)
    return True, f"saved={saved:.0f} ideal={most:.0f} share={saved / most:.3f}"


main(measure)
