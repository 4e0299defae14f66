#!/usr/bin/env python3
"""A held area is metered at exchanges from inside its own certified set, which `dispatch` and a separate power flow carry. Each fallback must pass.

The area has two solar parks, at night. The control meters the plan's exchange.
"""

from live import *

CYCLES = 8


def test(folder, is_control):
    park = lambda bus, p, q: dict(
        id=f"park{bus}", bus=bus, kind="solar", p_mw=p, q_mvar=q, profile="sun"
    )
    s = town(
        [park(3, 7.0, 4.2), park(4, 12.0, 7.9)],
        TERMS | {"interface_voltage_pu": [1.005, 1.015]},
        periods=96 + CYCLES,
    )
    s["devices"][0].update(bus=3, p_mw=1.5, q_mvar=0.3)
    s["profiles"].update(demand=np.ones(104), sun=np.zeros(104))
    s["buses"] = [[0.0, 0.0, 0.93, 1.07]] * 4
    s["branches"] = [
        [1, 2, 0.35, 1.0, 0.0, 0.0, 0.0, 0.0],
        [2, 3, 0.25, 0.44, 0.0, 10.0, 0.0, 0.0],
        [3, 4, 0.27, 0.16, 0.0, 13.0, 0.0, 0.0],
    ]
    day = s | dict(periods=1)
    summary, model = certified(day, folder), Model(day)
    edge = np.array(
        [
            summary.series(summary.extreme(np.exp([1j * angle])))[0]
            for angle in np.arange(CYCLES) * 2 * np.pi / CYCLES
        ]
    )
    points = 0.7 * edge + 0.3 * edge.mean()
    for point in points:
        outputs, text = dispatch(model, folder / "area", folder / "summary", [point], 1.01)
        if outputs is None or model.judge([point], outputs, 1.01, 0):
            raise NoVerdict(f"{point:.3f} is not carried: {text}")
    if is_control:
        points[:] = complex(*summary.periods[0]["plan"])
    write_area(s, folder / "area")
    failed = []
    with Exchange(folder / "x", folder / "area", {"meter.csv": meter(points[0])}) as x:
        x.admin("hold", "a", "--note", "maintenance")
        for t, point in enumerate(points):
            until(x.status)
            x.put("meter.csv", meter(point, t))
            time.sleep(0.5)
            failed += [f"{point:.3f}"] * (not x.gate()["schedule_id"])
        print(
            "\n".join(
                line.split("reported ")[1]
                for line in (folder / "x/area/log").read_text().splitlines()
                if "result=failed" in line
            )
        )
    return bool(
        failed
    ), f"{len(failed)} of {CYCLES} fallbacks that the area can carry did not pass {failed}"


main(test)
