"""An order that the schedules keep must still be kept when its time comes, if nothing has changed.

The order is known from the first cycle. The hours before it are dear, so each schedule spends all stored energy that
the order doesn't need. Forecasts never change, and the batteries follow their outputs exactly.
They last from 1 to 4 hours. The control has one battery of the same power and energy in their place.
"""

from harness import cases
from harness.quick_day import QuickDay
from harness.script import CONTROL, Stuck, main, say

FROM, UNTIL, MOST_MW = 10, 14, 0.4
SETTINGS = """id = "t"
operator = "op"
network = "network.m"
interface_voltage_pu = [0.99, 1.01]
price_per_mwh = 10
forecast_error = { load = 0.02, solar = 0.05 }
"""
BATTERIES = [(0.8, 1.8)] if CONTROL else [(0.2, 0.2), (0.2, 0.3), (0.2, 0.5), (0.2, 0.8)]


def check():
    devices = "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile\nfactory,2,load,1,0,,,,,factory\n"
    for n, (mw, mwh) in enumerate(BATTERIES):
        devices += f"b{n},2,battery,{mw},{mw / 2},{mw * 1.05},{mwh},0.9,0.95,\n"
    files = {"area.toml": SETTINGS, "network.m": cases.ONE_LINE, "devices.csv": devices}
    price = lambda n: 300 if n < FROM else 100
    day = QuickDay(files, lambda _: {"factory": 1}, price, UNTIL, [(FROM, UNTIL, "", MOST_MW)])
    setpoints = []
    for period in range(UNTIL):
        desk, alarms = day.play(period)
        foreseen = max(float(it["setpoint_mw"]) for it in desk if it["max_mw"])
        if period == 0 and foreseen > MOST_MW + 0.001:
            raise Stuck("even the first schedule can't keep the order")
        setpoints.append(day.exchange[0])
        held = [round(it, 3) for it in day.held.values()]
        say(period, f"{setpoints[-1]:.3f} MW, {foreseen:.3f} foreseen for the order", held, *alarms)
    worst = max(setpoints[FROM:])
    return (
        worst <= MOST_MW + 0.001,
        f"the order is for at most {MOST_MW} MW, and the area got {worst:.3f}",
    )


main(check)
