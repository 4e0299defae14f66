"""Runs the commands that need no cluster, and the referee, and reads an area's summary."""

import csv
import json
import subprocess
import sys
from pathlib import Path

import numpy as np
from scipy import sparse
from scipy.optimize import linprog

from .networks import drop_forecast_errors, stamp, write_area
from .script import FLEXGATE, Stuck


class Summary:
    def __init__(self, folder):
        self.json = json.loads((Path(folder) / "summary.json").read_text())
        periods = self.periods = self.json["periods"]
        self.T, self.w = len(periods), len(periods[0]["columns"])
        facets = [np.array(p["facets"], float) for p in periods]
        links = self.json.get("links", [])
        terms = np.array(
            [(i, t * self.w + c, a) for i, l in enumerate(links) for t, c, a in l["terms"]]
        ).reshape(-1, 3)
        L = sparse.coo_array(
            (terms[:, 2], (terms[:, 0].astype(int), terms[:, 1].astype(int))),
            shape=(len(links), self.T * self.w),
        )
        self.A = sparse.vstack([sparse.block_diag([f[:, :-1] for f in facets]), L]).tocsr()
        self.b = np.concatenate([f[:, -1] for f in facets] + [[l["max"] for l in links]])
        self.tolerance = np.array([p.get("tolerance_mva", 0) for p in periods])

    def extreme(self, weights):
        """The values of all columns that go furthest along one complex weight a period. None if the solver fails."""
        c = np.zeros((self.T, self.w))
        c[:, 0], c[:, 1] = -weights.real, -weights.imag
        options = dict(primal_feasibility_tolerance=1e-9, time_limit=20)
        r = linprog(c.ravel(), self.A, self.b, bounds=(None, None), options=options)
        return r.x if r.status == 0 and self.breach(r.x) < 1e-8 else None

    def breach(self, x):
        return (self.A @ x - self.b).max()

    def series(self, x):
        return x[0 :: self.w] + 1j * x[1 :: self.w]


def run(*args, timeout=120, program=None):
    """The exit status, or None after the timeout, and what was printed."""
    try:
        r = subprocess.run(
            [program or FLEXGATE, *map(str, args)],
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        return r.returncode, (r.stdout + r.stderr).strip()
    except subprocess.TimeoutExpired:
        return None, "timed out"


def must(*args, **more):
    code, text = run(*args, **more)
    if code != 0:
        raise Stuck(f"{args[0]} failed: {text[-300:]}")
    return text


def dispatch(model, area, summary, series, *voltages, **more):
    """The outputs by period and device, or None, and what was printed."""
    points, out = Path(summary) / "setpoints.csv", Path(summary) / "outputs.csv"
    points.write_text(
        "time,p_mw,q_mvar\n"
        + "".join(f"{stamp(t)},{x.real:.15e},{x.imag:.15e}\n" for t, x in enumerate(series))
    )
    code, text = run(
        "dispatch",
        area,
        "--summary",
        summary,
        "--setpoints",
        points,
        "--out",
        out,
        "--interface-voltage",
        ",".join(repr(float(v)) for v in voltages),
        **more,
    )
    if code != 0:
        return None, text
    place = {d["id"]: i for i, d in enumerate(model.dev)}
    times = {stamp(t): t for t in range(model.T)}
    outputs = np.zeros((model.T, model.D), complex)
    for row in csv.DictReader(out.open()):
        outputs[times[row["time"]], place[row["id"]]] = complex(
            float(row["p_mw"]), float(row["q_mvar"])
        )
    return outputs, text


def summarize(s, folder, *more):
    """Writes the area to folder/area and its summary to folder/summary."""
    write_area(s, folder / "area")
    code, text = run(
        "summarize",
        folder / "area",
        "--out",
        folder / "summary",
        "--periods",
        s["periods"],
        "--threads",
        1,
        *more,
    )
    return code, text.split(". It is in ")[0]


def certified(s, folder, *more):
    code, text = summarize(s, folder, *more)
    if code != 0:
        raise Stuck(f"summarize failed: {text}")
    return Summary(folder / "summary")


def generated(folder, *options, name="a001"):
    """One area of `flexgate generate`."""
    must("generate", *options, "--out", folder / "fleet")
    drop_forecast_errors(folder / "fleet")
    return folder / "fleet" / "areas" / name


def referee(folder, command, area, *options, threads=1):
    """The last line of the checkout's referee, as a dict."""
    program = folder / "with-threads"
    program.write_text(
        f'#!/bin/sh\nif [ "$1" = summarize ]; then set -- "$@" --threads {threads}; fi\nexec "{FLEXGATE}" "$@"\n'
    )
    program.chmod(0o755)
    judged = [] if command == "reference" else ["--flexgate", program]
    code, text = run(
        "tools/referee/referee",
        command,
        area,
        *judged,
        *options,
        program=sys.executable,
        timeout=3600,
    )
    if code not in (0, 1):
        raise Stuck(f"the referee said: {text[-300:]}")
    return dict(word.split("=") for word in text.splitlines()[-1].split() if "=" in word)
