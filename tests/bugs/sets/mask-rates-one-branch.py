#!/usr/bin/env python3
"""A case ends with `mpc.branch([true true], 6) = 5`, which rates both branches. The set must keep both ratings, or the line be refused.

The control writes `[1 2]`.
"""

from lib import *


def test(folder, is_control):
    s = town([battery("store", 3, 10, 2, 200)], periods=1)
    write_area(s, folder / "area")
    with (folder / "area/network.m").open("a") as case:
        case.write(f"mpc.branch({'[1 2]' if is_control else '[true true]'}, 6) = 5;\n")
    code, text = run("summarize", folder / "area", "--out", folder / "summary", "--periods", 1)
    if code != 0:
        return False, text
    for branch in s["branches"]:
        branch[5] = 5.0
    model, summary = Model(s), Summary(folder / "summary")
    outputs, text = dispatch(
        model,
        folder / "area",
        folder / "summary",
        summary.series(summary.extreme(np.array([-1 + 0j]))),
        1.0,
    )
    if outputs is None:
        raise NoVerdict(text)
    loading = 1 + model.excess(model.fixed + outputs @ model.C, 1.0)[0][0, -1]
    return loading > 1 + 1e-6, f"the most certified export loads branch 2 to {loading:.0%}"


main(test)
