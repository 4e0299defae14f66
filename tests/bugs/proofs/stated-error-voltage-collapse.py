#!/usr/bin/env python3
"""A solar error must not cost an area that has no plant its summary.

The control states a solar error of 0.1.
"""

from lib import *


def test(folder, is_control):
    refused = 0
    for case, (load, solar, band) in enumerate(
        [(0.0, 1.0, [0.99, 1.01]), (0.05, 0.9, [0.97, 1.0])]
    ):
        solar = 0.1 if is_control else solar
        store = dict(id="store", bus=3, kind="battery", p_mw=2.0, q_mvar=1.0, e_mwh=4.0, soc=0.5)
        s = town(
            [store],
            {
                "interface_voltage_pu": band,
                "forecast_error.load": load,
                "forecast_error.solar": solar,
            },
        )
        model = Model(s)
        if (
            max(model.worst_error(t, np.zeros(1, complex), v)[0] for t in range(96) for v in band)
            > -0.03
        ):
            raise NoVerdict("the idle day is not safe")
        code, text = summarize(s, folder / str(case))
        if code != 0 and run("validate", folder / str(case) / "area")[0] != 0:
            continue
        print(f"load error {load}, solar error {solar}: {text}")
        refused += code != 0
    return (
        refused > 0,
        f"{refused} of 2 valid areas with no plant, and voltages over 0.03 pu from their limits, got no summary",
    )


main(test)
