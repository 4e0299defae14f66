"""N24, G24: a schedule for a RAW file must keep the voltage limits that the file states.

Every bus has NVHI 1.05 and NVLO 0.98. In the control they have 1.1 and 0.9.
"""

from harness import CONTROL, TOP, main
from harness.foreign import Exchange, convert, raw

HIGH, LOW = (1.1, 0.9) if CONTROL else (1.05, 0.98)


def check():
    source = TOP / "grid.raw"
    buses = [(1, 400, 3, HIGH, LOW), (2, 400, 1, HIGH, LOW)]
    source.write_text(
        raw(buses, [(2, 150, 10)], [(1, 150, 900)], [(1, 2, 1, 0.005, 0.05, 900, 900, 900, 1)])
    )
    case = convert(source, lambda _: 20)
    schedule = Exchange({"transmission.m": case, "interfaces.csv": "area,bus\nt,1\n"}).schedule()
    voltages = [it["voltage_pu"][0] for it in schedule["buses"]]
    return min(voltages) >= LOW - 1e-4 and max(voltages) <= HIGH + 1e-4, (
        f"the file allows {LOW} to {HIGH} pu, and the schedule has {voltages}, with voltage_excess_pu "
        f"{schedule['costs']['voltage_excess_pu']} and the alarms {schedule['alarms']}"
    )


main(check)
