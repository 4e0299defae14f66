#!/usr/bin/env python3
"""Measures summaries of SimBench's grids, with and without the curves that grid codes require.

A case is GRID-SCENARIO-BUSES-MODE, such as rural-2-600-qu. What is missing from DATA is made, and
kept there: the cases, which need `pip install simbench`, and their true regions.
docs/figures/public-grids.md defines the figures.
"""

import argparse
import hashlib
import json
import os
import statistics
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from fnmatch import fnmatch
from functools import partial
from itertools import product
from pathlib import Path
from typing import Any, NamedTuple, get_args

import _referee  # noqa: F401
import numpy as np
import pandas as pd
import public_grids as grids
import shapely
from drills import Flexgate, referee
from flexreferee.area import read_area
from flexreferee.bounds import outer_range
from flexreferee.network import Floats
from flexreferee.optimum import device_optimum, planned_losses
from flexreferee.polytope import Polytope
from flexreferee.prices import SHAPES, draw_day
from flexreferee.region import Region, supports
from flexreferee.summary import Summary, read_summary
from flexreferee.trading import best_series, cost_on_plan
from refusals import Outcome, summarize

SIZES = (600, 2800)
BAND = (1.015, 1.035)
PERIODS, NOON = (0, 16, 32, 48, 64, 80), 48
SUPPORTS = 12
SHADOW_MVA = 1e-3


class Case(NamedTuple):
    grid: str
    scenario: int
    buses: int
    mode: grids.Mode

    def __str__(self) -> str:
        return "-".join(map(str, self))

    @property
    def twin(self) -> "Case":
        """The same with no curves."""
        return self._replace(mode="unity")

    @property
    def is_urban_2(self) -> bool:
        return (self.grid, self.scenario) == ("urban", 2)


CASES = [Case(*it) for it in product(grids.SIMBENCH, range(3), SIZES, get_args(grids.Mode))]


@dataclass
class Result:
    case: Case
    outcome: Outcome
    figures: dict[str, float] = field(default_factory=dict)


def make_cases(folder: Path, source: tuple[str, int]) -> None:
    """All cases of one grid and scenario, on the year's sunniest day."""
    grid, profiles = grids.simbench_grid(*source)
    sun = profiles["renewables"].filter(like="PV").sum(axis=1).to_numpy()
    day = int(sun.reshape(-1, grids.DAY).sum(axis=1).argmax())
    forecast = grids.year_of(profiles, every_profile=False)[grids.DAY * day :][: grids.DAY]
    for case in (it for it in CASES if (it.grid, it.scenario) == source):
        node, root = grids.nodes(grid, case.buses, np.random.default_rng(1))
        own = folder / str(case)
        own.mkdir(parents=True, exist_ok=True)
        (own / "network.m").write_text(grids.case(grid, node, root))
        rows = grids.devices(grid, node, case.mode, every_profile=False)
        grids.write_devices(own / "devices.csv", rows)
        start = pd.Timestamp("2016-01-01") + pd.Timedelta(days=day)
        grids.write_forecast(own / "profiles.csv", forecast, start)
        (own / "area.toml").write_text(grids.settings(str(case), "op01", BAND))


def cached(file: Path, find: Callable[[], Any]) -> Any:  # noqa: ANN401
    """Several runs may share one cache, so a file appears whole."""
    if not file.exists():
        text, draft = json.dumps(find()), file.with_suffix(f".{os.getpid()}")
        file.parent.mkdir(parents=True, exist_ok=True)
        draft.write_text(text)
        draft.replace(file)
    return json.loads(file.read_text())


def true_regions(args: argparse.Namespace, case: Case) -> list[shapely.Geometry]:
    case = case if args.own_regions else case._replace(buses=SIZES[0])
    area = read_area(args.data / "cases" / str(case))

    def trace(period: int) -> Any:  # noqa: ANN401
        region = Region(area, period, area.band, keeps_room=True, is_rough=True)
        return {"corners": supports(region, SUPPORTS).tolist(), "failed_solves": region.failures}

    folder = args.data / "regions" / f"{case}-{area.digest[:12]}"
    found = (cached(folder / f"{it}.json", partial(trace, it)) for it in PERIODS)
    return [shapely.MultiPoint(it["corners"]).convex_hull for it in found]


def sizes(polygons: list[shapely.Geometry]) -> Floats:
    """Each one's area, and its range of P."""
    return np.array([[it.area, it.bounds[2] - it.bounds[0]] for it in polygons])


def coverage(summary: Summary, regions: list[shapely.Geometry]) -> dict[str, float]:
    facets = (summary.periods[it].facets for it in PERIODS)
    sets = [Polytope("a period", it[:, :-1], it[:, -1]).shadow(0, SHADOW_MVA) for it in facets]
    own, true, noon = sizes(sets), sizes(regions), PERIODS.index(NOON)
    area, reach = own.sum(axis=0) / true.sum(axis=0)
    return {"area": area, "range": reach, "noon": own[noon, 1] / true[noon, 1]}


def value(data: Path, case: Case, summary: Summary, twin: Summary) -> float:
    """The twin gives the plan, the zero and the trader, so forced curtailment counts as a loss."""
    area, reach = read_area(data / "cases" / str(case.twin)), outer_range(twin)
    days = [draw_day(area, twin, shape, 1) for shape in SHAPES]
    key = hashlib.sha256(area.digest.encode() + np.round([*reach, days[0].plan], 3).tobytes())
    best = cached(
        data / "traders" / f"{case.twin}-{key.hexdigest()[:12]}.json",
        lambda: sum(device_optimum(area, day, reach, planned_losses(area)).cost for day in days),
    )
    zero = sum(cost_on_plan(twin, day) for day in days)
    cost = sum(day.cost(best_series(summary, day)[:, 0]) for day in days)
    return float((zero - cost) / (zero - best))


def safety(args: argparse.Namespace, case: Case) -> dict[str, float]:
    judged = args.data / "cases" / str(case), f"--flexgate={args.flexgate}"
    try:
        runs = [
            referee("safety", *judged, f"--series={args.safety}", *flags)
            for flags in ([], ["--ample-energy"])
        ]
    except RuntimeError as error:
        print(f"{case}: {error}", flush=True)
        return {"unjudged": 1}
    # A run also fails, with no unsafe point, if a series from outside the set isn't refused.
    unsafe = sum(int(it["unsafe"]) or it["passed"] != "True" for it in runs)
    return {"points": sum(int(it["points"]) for it in runs), "unsafe": unsafe}


def run(args: argparse.Namespace, scratch: Path, case: Case) -> Outcome:
    area = args.data / "cases" / str(case)
    return summarize(args.flexgate, area, scratch / str(case), args.limit)


def judge(
    args: argparse.Namespace, scratch: Path, case: Case, own: Outcome, twin: Outcome
) -> Result:
    result = Result(case, own, {"times": own.cpu_s / twin.cpu_s})
    if own.refusal:
        result.figures |= {"area": 0, "range": 0, "noon": 0}
        return result
    summary = read_summary(scratch / str(case) / "summary.json")
    result.figures |= coverage(summary, true_regions(args, case))
    if args.value and case.scenario > 0 and not twin.refusal:
        plain = read_summary(scratch / str(case.twin) / "summary.json")
        result.figures["value"] = value(args.data, case, summary, plain)
    if args.safety:
        result.figures |= safety(args, case)
    return result


def show_requirements(results: list[Result], yardstick_s: float | None) -> None:
    def least(title: str, name: str, required: float, among: list[Result]) -> None:
        if found := [(it.figures[name], str(it.case)) for it in among if name in it.figures]:
            (worst, case), short = min(found), sum(it < required for it, _ in found)
            print(f"{title}: least {worst:.3f} ({case}); {short} of {len(found)} under {required}")

    print(f"\nrefused: {sum(bool(it.outcome.refusal) for it in results)} of {len(results)}")
    qu, qp = ([it for it in results if it.case.mode == mode] for mode in ("qu", "qp"))
    for name, usual, thin in (("area", 0.78, 0.45), ("range", 0.88, 0.65)):
        least(f"Q(U) {name}", name, usual, [it for it in qu if not it.case.is_urban_2])
        least(f"Q(U) {name}, urban-2", name, thin, [it for it in qu if it.case.is_urban_2])
    least("Q(P) range at noon", "noon", 0.93, [it for it in qp if not it.case.is_urban_2])
    least("Q(U) value", "value", 0.8, [it for it in qu if it.case.grid != "rural"])
    least("Q(U) value, rural", "value", 0.25, [it for it in qu if it.case.grid == "rural"])
    if qu:
        ratio = statistics.median(it.figures["times"] for it in qu)
        print(f"Q(U) median time against no curves: {ratio:.1f} times; at most 5")
    slowest = max((it.outcome for it in results), key=lambda it: it.cpu_s)
    against = f", {slowest.cpu_s / yardstick_s:.1f} yardsticks; at most 8" if yardstick_s else ""
    print(f"slowest: {slowest.name}, {slowest.cpu_s:.1f} s{against}")
    names = ("points", "unsafe", "unjudged")
    points, unsafe, unjudged = (sum(it.figures.get(name, 0) for it in results) for name in names)
    if points or unjudged:
        print(f"unsafe: {unsafe} of {points} points; {unjudged} cases got no verdict")


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("data", type=Path, help="a folder for the cases and their true regions")
    add("patterns", nargs="*", default=["*"], help="cases, such as 'rural-*-600-qu'; if none, all")
    add("--flexgate", type=Path, help="the program; if none, it is built")
    add("--prepare", action="store_true", help="only make the cases and their true regions")
    add("--own-regions", action="store_true", help="large cases don't borrow their small twins'")
    add("--value", action="store_true", help="also trade a day, in the cases that have stores")
    add("--safety", type=int, metavar="SERIES", help="also have the referee replay so many series")
    add("--yardstick", type=Path, nargs=2, metavar=("PROGRAM", "AREA"), help="for the slowest case")
    add("--limit", type=int, default=300, help="CPU seconds after which a case counts as refused")
    add("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="cases at once")
    args = parser.parse_args()
    args.cases = [it for it in CASES if any(fnmatch(str(it), each) for each in args.patterns)]
    if not args.cases:
        parser.error(f"no case matches. They are like {CASES[1]}")
    return args


def main() -> None:
    args = arguments()
    folder, sources = args.data / "cases", {(it.grid, it.scenario) for it in args.cases}
    absent = {it[:2] for it in CASES if not (folder / str(it) / "area.toml").exists()}
    traced = {it if args.own_regions else it._replace(buses=SIZES[0]) for it in args.cases}
    with ProcessPoolExecutor(args.jobs) as pool, tempfile.TemporaryDirectory() as temporary:
        list(pool.map(partial(make_cases, folder), sources & absent))
        list(pool.map(partial(true_regions, args), sorted(traced, key=lambda it: it.mode != "qu")))
        if args.prepare:
            return
        args.flexgate, scratch = Flexgate(args.flexgate).program.resolve(), Path(temporary)
        timed = sorted({*args.cases, *(it.twin for it in args.cases)})
        outcomes = dict(zip(timed, pool.map(partial(run, args, scratch), timed), strict=True))
        own, twins = [outcomes[it] for it in args.cases], [outcomes[it.twin] for it in args.cases]
        results = []
        for result in pool.map(partial(judge, args, scratch), args.cases, own, twins):
            figures = " ".join(f"{name}={round(it, 3):g}" for name, it in result.figures.items())
            found = result.outcome
            print(f"{found.name:21}{found.cpu_s:6.2f} s {figures} {found.refusal}", flush=True)
            results.append(result)
        yardstick_s = None
        if args.yardstick:
            program, area = args.yardstick
            runs = [summarize(program, area, scratch / f"y{it}", args.limit) for it in range(3)]
            if runs[0].refusal:
                raise SystemExit(f"the yardstick has no summary: {runs[0].refusal}")
            yardstick_s = statistics.median(it.cpu_s for it in runs)
    show_requirements(results, yardstick_s)


if __name__ == "__main__":
    main()
