"""The grid's room rests on a summary's `miss`, so `check` refuses one that is too small.

A load of 1 MW may be 10% off, and the summary is edited to say that it misses by nothing. `--control` edits nothing.
"""

from harness import CONTROL, main
from harness import stored_day as stored

DEVICES = "id,bus,kind,p_mw,q_mvar\ntown,2,load,1,0\nroof,2,solar,0.2,0.2\n"


def understate(summary):
    summary["periods"][0]["miss"] = {"p_mw": [0, 0], "q_mvar": [0, 0], "of_loads_mva": 0}


def check():
    area = stored.area("area", DEVICES, "[forecast_error]\nload = 0.1\nsolar = 0\n")
    summary = stored.summarize(area)
    stored.edit(summary, (lambda _: None) if CONTROL else understate)
    codes = [code for code, _ in stored.checks(area, summary)]
    return all((it == 0) == CONTROL for it in codes), f"the two checks exit with {codes}"


main(check)
