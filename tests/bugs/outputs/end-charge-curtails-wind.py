"""An end charge that is due in 24 hours must not make an area throw wind away now, cycle after cycle.

Its batteries are empty, and four of them stand on a weak feeder, with a wind farm at its end. The wind is light for
hours yet, no limit is near, and power is dear. The control has no `battery_end_charge`.
"""

import numpy as np
from harness.quick_day import QuickDay
from harness.script import CONTROL, main, say

CYCLES, FEEDER = 7, range(3, 7)
SETTINGS = f"""id = "t"
operator = "op"
network = "network.m"
interface_voltage_pu = [1.015, 1.035]
price_per_mwh = 10
battery_end_charge = {0 if CONTROL else 0.5}
forecast_error = {{ load = 0.05, solar = 0.1 }}
"""
BUSES = "".join(f"{n} 1 0 0 0 0 1 1 0 20 1 1.055 0.965;" for n in (2, *FEEDER))
LINES = "".join(f"{n - 1} {n} 0.05 0.025 0 7 0 0 0 0 1 -360 360;" for n in FEEDER)
NETWORK = f"""mpc.version = '2';
mpc.baseMVA = 10;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; {BUSES}];
mpc.gen = [1 0 0 99 -99 1.025 10 1 99 -99];
mpc.branch = [1 2 0.002 0.002 0 30 0 0 0 0 1 -360 360; {LINES}];
"""
DEVICES = """id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile
town,2,load,3,1,,,,,town
farm,2,wind,6,2,6.4,,,,wind
hill,6,wind,3,1,3,,,,wind
big,2,battery,8,8,8,16,0,0.95,give
""" + "".join(f"b{n},{n},battery,0.5,0.5,0.5,1,0,0.95,give\n" for n in FEEDER)


def wind(period):
    return round(float(np.interp(period, [0, 30, 60, 95], [0.2, 0.9, 0.9, 0.2], period=96)), 4)


def price(period):
    hours, prices = [0, 3, 7, 12, 18, 21], [80, 75, 140, 100, 150, 110]
    return float(np.interp(6 + period / 4, hours, prices, period=24))


def check():
    files = {"area.toml": SETTINGS, "network.m": NETWORK, "devices.csv": DEVICES}
    day = QuickDay(files, lambda n: dict(town=1, wind=wind(n), give=0.1), price, CYCLES)
    lost = []
    for period in range(CYCLES):
        day.play(period)
        lost.append(9 * wind(period) - day.last_outputs["farm"] - day.last_outputs["hill"])
        stored = sum(day.held.values())
        say(
            period,
            f"at {price(period):.0f} a MWh, {lost[-1]:.2f} MW curtailed, {stored:.2f} MWh stored",
        )
    return np.mean(
        lost
    ) < 0.1, f"{np.mean(lost):.2f} MW of wind are curtailed, over {CYCLES} cycles"


main(check)
