"""An area with many fixed rooftops and a solar error of 15% gets a summary if some dispatch survives that error.

In one period a rooftop nearly fills its pole transformer, which has room only if the plants keep the voltage up.
With `--narrow` it is another area, with 0.4% to spare. With `--control` the solar error is 5%.
"""

import csv
import random
import sys

from harness import CONTROL, TOP, Stuck, main
from harness.relief import least_excess
from harness.summaries import must, run

FLEET, AREA, PERIOD, START = (
    (("--areas", 380, "--buses", "200-1500", "--seed", 62), "a142", 13, "11:15")
    if "--narrow" in sys.argv
    else (("--areas", 120, "--buses", "100-700", "--seed", 61), "a022", 12, "11:00")
)
ROOFTOP_MW = 0.1


def fix_rooftops(name):
    draw = random.Random(name)
    rows = list(csv.DictReader((TOP / name).read_text().splitlines()))
    share = draw.choice([0.3, 0.5, 0.7, 0.9])
    for it in rows:
        if it["kind"] == "solar" and float(it["p_mw"]) < ROOFTOP_MW and draw.random() < share:
            it.update(kind="load", p_mw="-" + it["p_mw"], q_mvar="0", s_mva="")
    with (TOP / name).open("w") as file:
        csv.writer(file).writerows([rows[0].keys(), *(it.values() for it in rows)])


def check():
    errors = f"0.05,{0.05 if CONTROL else 0.15}"
    must("generate", *FLEET, "--forecast-error", errors, "--out", TOP / "fleet")
    fix_rooftops(f"fleet/areas/{AREA}/devices.csv")
    area = TOP / "fleet/areas" / AREA
    spare = -least_excess(area, PERIOD)
    if spare <= 0:
        raise Stuck("the optimal power flow finds no dispatch either")
    when = ("--start", f"2027-06-01T{START}:00Z", "--periods", 1)
    code, said = run("summarize", area, "--out", TOP / "summary", *when)
    if code == 0:
        code, said = run("check", area, "--summary", TOP / "summary")
    return code == 0, f"with {spare:.1%} to spare: {said}"


main(check)
