#!/usr/bin/env python3
"""`outer` must hold every exchange that keeps the limits in the files, not only those that keep flexgate's tighter stand-ins.

The control states plain ratings, with no regulated substation and no angle limit.
"""

from lib import *


def beyond_outer(folder, model, sizes, also_keeps=lambda voltages: True):
    """The furthest that an exchange which keeps every limit at both ends of the band lies outside `outer`."""
    flows = (sizes[:, None] * np.exp(1j * np.radians(np.arange(0, 360, 5)))).ravel()
    injections = np.column_stack([0 * flows, -flows])
    keeps, exchanges = True, []
    for v in model.band:
        excess, exchange = model.excess(injections, v)
        keeps = keeps & (excess.max(axis=1) < 0) & also_keeps(model.flow(injections, v)[0])
        exchanges.append(exchange)
    points = exchanges[0][keeps & (abs(exchanges[0] - exchanges[1]) < 1e-5)]
    period = Summary(folder / "summary").periods[0]
    outer = np.array(period["outer"])
    beyond = (
        (outer[:, :2] @ [points.real, points.imag] - outer[:, 2:])
        / np.hypot(outer[:, 0], outer[:, 1])[:, None]
    ).max(axis=0)
    return (
        max(beyond.max(), 0),
        f"{points[beyond.argmax()]:.2f} MVA is {max(beyond.max(), 0):.3f} MVA outside outer, and error_mva is {period['error_mva']:.3f}",
    )


def two_buses(branch, power, settings):
    s = town([], settings, periods=1)
    s["buses"], s["branches"] = s["buses"][:2], [branch]
    s["devices"] = [
        dict(
            id="store", bus=2, kind="battery", p_mw=power, q_mvar=power, e_mwh=100 * power, soc=0.5
        )
    ]
    return s


def test(folder, is_control):
    regulated = {
        "interface_voltage_pu": [1.0, 1.04],
        "regulated_substation": True,
        "supply_voltage_pu": [0.9, 1.1],
    }
    s = two_buses([1, 2, 0.01, 0.3, 0.0, 40.0, 1.0, 0.0], 60.0, {} if is_control else regulated)
    certified(s, folder / "substation")
    first, text = beyond_outer(folder / "substation", Model(s), np.linspace(25, 45, 201))
    print(f"a 40 MVA transformer: {text}")

    s, here = two_buses([1, 2, 0.4, 0.3, 0.0, 12.0, 0.0, 0.0], 15.0, {}), folder / "angle"
    write_area(s, here / "area")
    case, most = here / "area" / "network.m", 360 if is_control else 2
    case.write_text(case.read_text().replace("-360 360", f"-{most} {most}"))
    code, text = run("summarize", here / "area", "--out", here / "summary", "--periods", 1)
    if code != 0:
        raise NoVerdict(text)
    second, text = beyond_outer(
        here,
        Model(s),
        np.linspace(1, 14, 131),
        lambda voltages: abs(np.angle(voltages[:, 1], deg=True)) < most,
    )
    print(f"a 12 MVA cable with angle limits of {most} degrees: {text}")
    return (
        max(first, second) > 1e-3,
        f"exchanges that keep every stated limit lie up to {max(first, second):.3f} MVA outside outer",
    )


main(test)
