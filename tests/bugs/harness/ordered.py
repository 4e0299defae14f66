"""Orders for generated areas' real summaries, and the least miss that a linear program finds in the same set."""

import json
import random

import numpy as np
import scipy.sparse as sparse
from scipy.optimize import linprog

from harness.encoding import doubles, signed, table, text, varint
from harness.formats import PERIOD_S
from harness.played import Played, bus, grid, line, plant
from harness.processes import flexgate
from harness.script import TOP, Stuck, say
from harness.secure_exchange import case_text

CASE = grid([bus(1, kind=3), bus(2, 100)], [plant(1, 900)], [line(1, 2, 0.01, 900)], [40])
PERIODS, FAR_MW = 96, 1e4


def encoded(summary, start):
    out = [b"FGSM\x05", random.randbytes(32), text(summary["area"]), b"\x01", doubles(1.03, 1.04)]
    out.append(varint(PERIODS))
    for n, it in enumerate(summary["periods"]):
        names = varint(len(it["columns"])) + b"".join(map(text, it["columns"]))
        tolerance = b"\x01" + doubles(it["tolerance_mva"]) if it.get("tolerance_mva") else b"\x00"
        out += [signed(int(start) + n * PERIOD_S), doubles(*it["plan"]), b"\x00" if n else names]
        out += [table(it["facets"], len(it["columns"]) + 1), table(it["outer"], 3)]
        out += [doubles(it["error_mva"]), tolerance]
    links, misses = summary["links"], [it["miss"] for it in summary["periods"]]
    out.append(table([(len(it["terms"]), it["max"]) for it in links], 2))
    out.append(table([term for it in links for term in it["terms"]], 3))
    out.append(table([(*it["p_mw"], *it["q_mvar"], it["of_loads_mva"]) for it in misses], 5))
    return b"".join(out)


def least_miss_mwh(summary, low, high):
    facets, links = [np.array(it["facets"]) for it in summary["periods"]], summary["links"]
    width, each = facets[0].shape[1] - 1, np.arange(PERIODS)
    size = PERIODS * width
    terms = [(n, t * width + at, a) for n, it in enumerate(links) for t, at, a in it["terms"]]
    rows, columns, values = zip(*terms)
    p = sparse.coo_matrix((np.ones(PERIODS), (each, each * width)), (PERIODS, size))
    matrix = sparse.bmat(
        [
            [sparse.block_diag([it[:, :-1] for it in facets]), None],
            [sparse.coo_matrix((values, (rows, columns)), (len(links), size)), None],
            [p, -sparse.eye(PERIODS)],
            [-p, -sparse.eye(PERIODS)],
        ]
    )
    most = np.concatenate([*(it[:, -1] for it in facets), [it["max"] for it in links], high, -low])
    bounds = [(None, None)] * size + [(0, None)] * PERIODS
    found = linprog(np.r_[np.zeros(size), np.ones(PERIODS)], matrix, most, bounds=bounds)
    if not found.success:
        raise Stuck(found.message)
    return found.fun / 4


def judge(orders, seed=3):
    """Takes one order an area: its first period, the one after its last, and its least and most MW."""
    flexgate("generate", "--areas=14", "--buses=40-120", f"--seed={seed}", "--out", "fleet")
    x, summaries, listed = Played(periods=PERIODS), {}, "area,from,until,min_mw,max_mw\n"
    for area, (first, end, *mw) in orders.items():
        flexgate("summarize", f"fleet/areas/{area}", "--out", f"{area}-summary")
        summaries[area] = json.loads((TOP / f"{area}-summary/summary.json").read_text())
        x.add(area, summaries[area]["periods"][0]["plan"], price=20, errors=(0.05, 0.1))
        cells = ["" if it is None else str(it) for it in mw]
        listed += ",".join([area, x.at(first), x.at(end), *cells]) + "\n"
    places = "area,bus\n" + "".join(f"{it},2\n" for it in orders)
    x.begin({"transmission.m": case_text(CASE), "interfaces.csv": places, "orders.csv": listed})
    for area, summary in summaries.items():
        x.submit_payload(area, encoded(summary, x.first))
    files, lines = x.schedule(), []
    say(files["ending"], files["alarms"])
    for area, (first, end, least, most) in orders.items():
        low, high = np.full(PERIODS, -FAR_MW), np.full(PERIODS, FAR_MW)
        low[first:end] = -FAR_MW if least is None else least
        high[first:end] = FAR_MW if most is None else most
        mw = np.real(x.setpoints(area, files["cycle"]))
        missed = np.maximum(0, np.maximum(low - mw, mw - high) - 0.001).sum() / 4
        best = least_miss_mwh(summaries[area], low, high)
        say(said := f"{area}'s order is missed by {missed:.2f} MWh, and the least is {best:.2f}.")
        # An early miss may count 5% more than a late one.
        lines += [said] * (missed > 1.06 * best + 0.01).item()
    return not lines, " ".join(lines) or "each order is missed by the least that its set allows"
