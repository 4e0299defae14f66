#!/usr/bin/env python3
"""The `ext_grid` of a regulated 40 MVA substation may give 10 Mvar. An exchange of 5 + 9j MVA asks 9.4 of it, so `outer` must hold that point.

The control states the limit as `exchange_mvar`, which is metered on the busbar.
"""

from substation import *

POINT = 5 + 9j


def test(folder, is_control):
    settings = (
        "interface_voltage_pu = [1.0, 1.02]\n" + "exchange_mvar = [-10.0, 10.0]\n" * is_control
    )
    area = write(
        folder / "area",
        [TRANSFORMER],
        settings,
        40.0,
        ext_grid=[dict(bus=0, vm_pu=1.0, min_q_mvar=-10.0, max_q_mvar=10.0)],
    )
    must("summarize", area, "--out", folder / "summary", "--periods", 1)
    [period] = Summary(folder / "summary").periods
    outer = np.array(period["outer"])
    beyond = (
        (outer[:, :2] @ [POINT.real, POINT.imag] - outer[:, 2]) / np.hypot(outer[:, 0], outer[:, 1])
    ).max()
    supplied = POINT.imag + 1.01 * 0.12 / 40 * abs(POINT) ** 2 + 0.03
    return (
        beyond > 1e-3,
        f"{POINT} MVA takes at most {supplied:.2f} of the supply's 10 Mvar, and is {beyond:+.2f} MVA beyond outer; error_mva is {period['error_mva']:.2f}",
    )


main(test)
