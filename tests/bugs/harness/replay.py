"""What the scripts of this folder share: importing a pandapower network, and the corners of its set."""

import csv
import logging
import warnings

import numpy as np

warnings.filterwarnings("ignore")
logging.disable(logging.CRITICAL)

import pandapower as pp

from harness.script import TOP, Stuck
from harness.summaries import Summary, must, run

AREA, OUT = TOP / "area", TOP / "summary"


class Refused(Exception):
    """flexgate would not take the area, which is safe."""


def stamp(period):
    return f"2027-06-01T{10 + period // 4:02d}:{15 * (period % 4):02d}:00Z"


def accepted(*args):
    code, text = run(*args)
    if code == 1:
        raise Refused(text)
    if code != 0:
        raise Stuck(f"{args[0]} failed: {text[-300:]}")
    return text


def imported(net, periods, *options, settings=""):
    """Imports, summarizes and checks a network."""
    pp.to_json(net, str(TOP / "net.json"))
    accepted(
        "import",
        TOP / "net.json",
        "--out",
        AREA,
        "--start",
        stamp(0),
        "--periods",
        periods,
        *options,
    )
    with (AREA / "area.toml").open("a") as file:
        file.write(settings)
    accepted("summarize", AREA, "--out", OUT, "--periods", periods, "--threads", 1)
    must("check", AREA, "--summary", OUT)
    return Summary(OUT)


def corners(summary, count):
    for turn in np.exp(2j * np.pi * np.arange(count) / count):
        x = summary.extreme(np.full(summary.T, turn))
        if x is None:
            raise Stuck("the set has no corner")
        yield summary.series(x)


def dispatch(series, voltage):
    """For each period, the outputs by id."""
    rows = "".join(f"{stamp(t)},{x.real:.12e},{x.imag:.12e}\n" for t, x in enumerate(series))
    (TOP / "setpoints.csv").write_text("time,p_mw,q_mvar\n" + rows)
    files = ["--setpoints", TOP / "setpoints.csv", "--out", TOP / "outputs.csv"]
    must("dispatch", AREA, "--summary", OUT, *files, "--interface-voltage", repr(float(voltage)))
    outputs = {stamp(t): {} for t in range(len(series))}
    for row in csv.DictReader((TOP / "outputs.csv").open()):
        outputs[row["time"]][row["id"]] = complex(float(row["p_mw"]), float(row["q_mvar"]))
    return list(outputs.values())


def apply(net, outputs):
    for name, power in outputs.items():
        table, index = name.split(":")
        power = power if table == "sgen" else -power
        net[table].loc[int(index), ["p_mw", "q_mvar"]] = power.real, power.imag


def flow(net):
    pp.runpp(net, numba=False, max_iteration=100)


def battery(net, bus, p, q):
    limits = dict(min_p_mw=-p, max_p_mw=p, min_q_mvar=-q, max_q_mvar=q)
    return pp.create_storage(net, bus, 0, 8 * p, soc_percent=50, controllable=True, **limits)
