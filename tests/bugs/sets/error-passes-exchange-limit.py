#!/usr/bin/env python3
"""With both forecast errors stated, the network file's own `Pmax` of 6 MW must hold under them, as a branch's rating does.

The control states the same limit as the first branch's rating.
"""

from lib import *


def test(folder, is_control):
    devices = [
        dict(id="park", bus=3, kind="solar", p_mw=10.0, q_mvar=3.0),
        battery("store", 3, 8, 2, 400),
    ]
    s = town(devices, {"forecast_error.load": 0.05, "forecast_error.solar": 0.2}, periods=1)
    s["profiles"]["demand"] = [1.0]
    s["branches"][0][5] = 6.0 * is_control
    write_area(s, folder / "area")
    case = folder / "area/network.m"
    case.write_text(
        case.read_text().replace(
            "1 0 0 0 0 1.0 100 1 0 0", f"1 0 0 99 -99 1.0 100 1 {99 if is_control else 6} -99"
        )
    )
    must("summarize", folder / "area", "--out", folder / "summary", "--periods", 1)
    summary, model = Summary(folder / "summary"), Model(s)
    series = summary.series(summary.extreme(np.array([1 + 0j])))
    outputs, text = dispatch(model, folder / "area", folder / "summary", series, 1.0)
    if outputs is None:
        raise NoVerdict(text)
    outputs[0, 0] -= max(outputs[0, 0].real - 8, 0)
    worst = model.flow(1.05 * model.fixed + outputs @ model.C, 1.0)[2][0].real
    return (
        worst > 6.001,
        f"at the certified import of {series[0].real:.3f} MW, 5% more load and 20% less sun make it {worst:.3f} MW, against a limit of 6",
    )


main(test)
