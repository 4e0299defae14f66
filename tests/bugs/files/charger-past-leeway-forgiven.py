"""Chargers that may fall 0.3 MWh behind read 0.32 behind. In the control they read 0.31."""

from lib import CONTROL, FEEDER, TERMS, Exchange, NoVerdict, area_of, main, rows, stamp

BEHIND, LEEWAY, PLAN = (0.31 if CONTROL else 0.32), 0.3, 1.0


def check(folder, cleanup):
    (folder / "feeder.m").write_text(FEEDER)
    area = area_of(
        folder / "feeder.m",
        folder / "a001",
        "interface_voltage_pu = [1.02, 1.02]\nprice_per_mwh = 1\n" + TERMS,
    )
    (area / "profiles.csv").write_text(
        "time,cars\n" + "".join(f"{stamp(n)},0.5\n" for n in range(110))
    )
    (area / "devices.csv").write_text(
        f"id,bus,kind,p_mw,q_mvar,e_mwh,profile\ncars,2,charger,2,,{LEEWAY},cars\npv,2,solar,0.02,0.1,,\n"
    )
    exchange = Exchange(
        folder,
        cleanup,
        area,
        {"charge.csv": f"time,id,mwh\n{stamp(0)},cars,{-BEHIND}\n"},
        base="1,0",
    )
    # The first hour is the dear one, so the scheduler holds the chargers back as far as it may.
    dear = "time,load\n" + "".join(f"{stamp(n)},{1.4 if n < 4 else 0.5}\n" for n in range(110))
    if exchange.put("scheduler", "profiles.csv", dear)[0] != 200:
        raise NoVerdict("the scheduler refused its forecast")
    if not (exchange.gate() and exchange.followed()):
        raise NoVerdict("no schedule passed")
    behind = worst = BEHIND
    for row in rows(exchange.top / "area/outputs/devices.csv"):
        if row["id"] == "cars":
            behind += (PLAN + float(row["p_mw"])) / 4
            worst = max(worst, behind)
    status = exchange.status()
    fault = (
        f"they read {BEHIND} MWh behind, with a limit of {LEEWAY}, and a schedule passed that puts them {worst:.3f} behind. "
        f"The status has warnings {status['warnings']} and refused {status['refused']}"
    )
    return [
        fault
    ] if worst > BEHIND + 0.005 else [], f"they fall no further behind: {worst:.3f} MWh"


main(check)
