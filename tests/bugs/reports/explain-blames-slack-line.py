"""`explain` names a line as what limits a set, though it has 9% to spare there and a larger one changes nothing.

A 1 MW load and a 0.8 MW battery stand behind a line of 2 MVA. With --control the line has 3 MVA.
"""

import re

from harness import CONTROL, TOP, cases, iso, main, say
from harness.one_area import SETTINGS
from harness.plant import flow
from harness.processes import flexgate

RATING_MVA = 3 if CONTROL else 2


def most_import(rating_mva):
    folder = TOP / f"area-{rating_mva}"
    folder.mkdir()
    files = {
        "area.toml": SETTINGS,
        "network.m": cases.ONE_LINE.replace("0 2 0 0 0 0 1", f"0 {rating_mva} 0 0 0 0 1"),
        "devices.csv": "id,bus,kind,p_mw,q_mvar,e_mwh,soc\nfactory,2,load,1,,,\nstore,2,battery,0.8,0.3,100,0.5\n",
        "profiles.csv": "time,load\n"
        + "".join(f"{iso(1811836800 + 900 * n)},1\n" for n in range(96)),
    }
    for name, text in files.items():
        (folder / name).write_text(text)
    side = next(
        it for it in flexgate("explain", folder).stdout.split("\n\n") if "Most import" in it
    )
    say(f"With {rating_mva} MVA: {side}")
    return float(re.search(r"([\d.]+) MW", side)[1]), "branch 1" in side


def check():
    (own_mw, is_named), (free_mw, _) = most_import(RATING_MVA), most_import(20)
    loading = abs(flow(1.8)[0]) / 0.99 / RATING_MVA
    return not (is_named and free_mw - own_mw < 0.001), (
        f"the line is at most {loading:.0%} loaded, and the most import is {own_mw} MW with it and "
        f"{free_mw} MW with one of 20 MVA. explain names it as a limit: {is_named}"
    )


main(check)
