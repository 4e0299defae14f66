#!/usr/bin/env python3
"""`check` must refuse a summary of this release whose set the area's files no longer allow.

The control states the same limit on the exchange in area.toml, where `check` does see it.
"""

from lib import *


def replace(path, old, new):
    if old not in path.read_text():
        raise NoVerdict(f"{path.name} lacks {old!r}")
    path.write_text(path.read_text().replace(old, new))


def test(folder, is_control):
    plant = dict(id="plant", bus=3, kind="chp", p_mw=4.0, q_mvar=1.0, p_min_mw=0.0)
    changes = {
        "the reference generator's Pmax becomes 6 MW": (
            "network.m",
            "1 0 0 0 0 1.0 100 1 0 0;",
            "1 0 0 99 -99 1.0 100 1 6 -99;",
        ),
        "the CHP plant's p_min_mw becomes 3 MW": ("devices.csv", f",{0.0:.12e}\n", ",3\n"),
    }
    if is_control:
        changes = {
            "exchange_mw becomes [-99, 6]": (
                "area.toml",
                "operator",
                "exchange_mw = [-99, 6]\noperator",
            )
        }
    passed = 0
    for case, (name, (file, old, new)) in enumerate(changes.items()):
        s, here = town([plant]), folder / str(case)
        summary = certified(s, here)
        most = summary.series(summary.extreme(np.ones(96, complex))).real.max()
        if most < 7.5:
            raise NoVerdict("the set doesn't reach past the new limit")
        replace(here / "area" / file, old, new)
        if run("validate", here / "area")[0] != 0:
            raise NoVerdict("the changed area is not valid")
        code, text = run("check", here / "area", "--summary", here / "summary")
        print(
            f"{name}, and the set reaches {most:.2f} MW of import with the plant off. check exits {code}:\n{text}"
        )
        passed += code == 0
    return (
        passed > 0,
        f"check passed {passed} of {len(changes)} summaries of this release whose sets break a limit in the area's files",
    )


main(test)
