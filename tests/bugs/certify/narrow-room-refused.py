"""An area gets a set if its plan keeps every limit under its stated errors.

A feeder's 42 branches are in turn mostly resistance and mostly reactance. With the load at its end 8% off the worst way,
and the interface at its lowest, that bus keeps its lower limit by 0.0003 pu. Two such feeders make a ring.
With `--control` there is one, of half the impedance.
"""

import numpy as np
from harness import CONTROL, TOP, Stuck, main
from harness.networks import battery, town
from harness.summaries import summarize

ROOM_PU = 0.0003
FEEDERS = [[*range(1, 44)], [1, *range(44, 85), 43]][: 1 if CONTROL else 2]
IMPEDANCES, LOAD, ERROR = [0.0015 + 0.0003j, 0.0003 + 0.0015j] * 21, 1 + 0.3j, 0.08


def check():
    loads, voltages = LOAD + ERROR * abs(LOAD) * np.exp(1j * np.radians(range(360))), 0.99
    for _ in range(50):
        voltages = 0.99 - sum(IMPEDANCES) * (loads / voltages).conj()
    settings = {"interface_voltage_pu": [0.99, 1.01], "forecast_error.load": ERROR}
    area = town([], settings, periods=1) | dict(
        base=1.0,
        buses=[[0.0, 0.0, 0.9, 1.1]] * 42
        + [[0.0, 0.0, float(abs(voltages).min()) - ROOM_PU, 1.1]]
        + [[0.0, 0.0, 0.9, 1.1]] * 41 * (len(FEEDERS) - 1),
        branches=[
            [*buses[n : n + 2], z.real * len(FEEDERS), z.imag * len(FEEDERS), 0, 0, 0, 0]
            for buses in FEEDERS
            for n, z in enumerate(IMPEDANCES)
        ],
        devices=[
            dict(id="village", bus=43, kind="load", p_mw=LOAD.real, q_mvar=LOAD.imag),
            battery("store", 1, 1, 1, 4),
        ],
    )
    code, said = summarize(area, TOP)
    if code != 0 and "voltage" not in said:
        raise Stuck(said)
    return code == 0, f"with {ROOM_PU} pu to spare: {said}"


main(check)
