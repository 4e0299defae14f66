#!/usr/bin/env python3
"""A generated area of 500 buses has a certified, dispatched day whose import never passes some level. With `exchange_mw` above that level, it must get a summary.

The limit is 0.1 MW above it. In the control it is 2 MW above.
"""

from lib import *


def lowest_peak(summary):
    count = summary.T * summary.w
    imports = sparse.coo_array(
        (np.ones(summary.T), (np.arange(summary.T), np.arange(summary.T) * summary.w)),
        shape=(summary.T, count),
    )
    rows = sparse.block_array([[summary.A, None], [imports, -np.ones((summary.T, 1))]])
    found = linprog(
        np.r_[np.zeros(count), 1], rows, np.r_[summary.b, np.zeros(summary.T)], bounds=(None, None)
    )
    if found.status != 0:
        raise NoVerdict(found.message)
    return summary.series(found.x[:-1])


def test(folder, is_control):
    area, out = (
        generated(folder, "--areas", 1, "--seed", 8, "--mix", "radial", "--buses", "500-520"),
        folder / "summary",
    )
    must("summarize", area, "--out", out, "--threads", 1)
    summary = Summary(out)
    series = lowest_peak(summary)
    (out / "day.csv").write_text(
        "time,p_mw,q_mvar\n"
        + "".join(
            f"{it['start']},{x.real:.12f},{x.imag:.12f}\n" for it, x in zip(summary.periods, series)
        )
    )
    for v in summary.json["interface_voltage_pu"]:
        must(
            "dispatch",
            area,
            "--summary",
            out,
            "--setpoints",
            out / "day.csv",
            "--out",
            out / "outputs.csv",
            "--interface-voltage",
            v,
        )
    limit = series.real.max() + (2 if is_control else 0.1)
    with (area / "area.toml").open("a") as file:
        file.write(f"exchange_mw = [-inf, {limit:.3f}]\n")
    code, text = run("summarize", area, "--out", out, "--threads", 1)
    return (
        code != 0,
        f"a dispatched day imports at most {series.real.max():.3f} MW. With a limit of {limit:.3f}: {text[:130]}",
    )


main(test)
