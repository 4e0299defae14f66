#!/usr/bin/env python3
"""Times the main job: three storms in the same four fifths of the areas, and then a calm cycle.

Areas state forecast errors, write their outputs, and don't know that the gate will wait for them.
It runs any release from 0.5.0 on, and needs only this file and Linux, so it can be pointed at an
older checkout's program. The last line has the key figures. `restart_s` lasts until all areas have
full summaries again, and `starting_s` is the drill's own part: until it had started the last.

To compare two programs, give both the same --fleet, save the first's figures with --json, and
name that file in the second's --against.
"""

import argparse
import csv
import json
import math
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import zlib
from bisect import bisect
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

Figures = dict[str, Any]
Table = list[dict[str, str]]

ROLES = ["area", "registry", "scheduler", "drill"]
SAMPLE_S = 0.025
# Memory is read at every so many samples, since that costs far more than a clock.
MEMORY_EVERY = 8
CHARGER_SHIFTS = 6
END_CHARGES = [0.2, 0.3, 0.5]
JUDGED_EVERY = 8
# An area that keeps less than this share of another program's set has lost some.
KEPT = 0.995


def read_table(file: Path) -> Table:
    with file.open(newline="") as text:
        return list(csv.DictReader(text))


def write_table(file: Path, rows: Table) -> None:
    with file.open("w", newline="") as text:
        writer = csv.DictWriter(text, list(rows[0]), lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)


def storms_of(fleet: Path, count: int) -> list[dict[str, str]]:
    """Each storm's forecast files, by area. All hit the areas of the fleet's first storm.

    An area takes its own files in turn. Its first forecast comes last, so that each is a change.
    """
    files, first = defaultdict(list), list[str]()
    for event in read_table(fleet / "events.csv"):
        if event["event"] == "weather":
            files[event["target"]].append(event["value"])
        elif event["event"] == "gate":
            first = first or list(files)
    if count and not first:
        sys.exit("the fleet's events.csv has no weather before a gate")
    turns = {area: [*files[area], f"areas/{area}/profiles.csv"] for area in first}
    return [{area: it[number % len(it)] for area, it in turns.items()} for number in range(count)]


def vary_stores(fleet: Path, storms: list[dict[str, str]]) -> None:
    """Gives each area a reserve, an end charge, and its chargers' profiles at six times of day."""
    for folder in (fleet / "areas").iterdir():
        devices, profiles = read_table(folder / "devices.csv"), set()
        for charger in (it for it in devices if it["kind"] == "charger"):
            # A tie's devices stand in two areas, so the id alone decides.
            shift = zlib.crc32(charger["id"].encode()) % CHARGER_SHIFTS
            for column in filter(charger.get, ["profile", "limit_profile"]):
                profiles.add(charger[column])
                charger[column] += f"_{shift}"
        write_table(folder / "devices.csv", devices)
        forecasts = {fleet / it[folder.name] for it in storms if folder.name in it}
        for file in forecasts | {folder / "profiles.csv"}:
            rows = read_table(file)
            for place, row in enumerate(rows):
                for shift in range(CHARGER_SHIFTS):
                    later = rows[(place + 2 * shift) % 96]
                    row.update({f"{it}_{shift}": later[it] for it in sorted(profiles)})
            write_table(file, rows)
        settings = (folder / "area.toml").read_text()
        end_charge = END_CHARGES[zlib.crc32(folder.name.encode()) % len(END_CHARGES)]
        for key, value in [("battery_reserve", 0.1), ("battery_end_charge", end_charge)]:
            settings = settings if key in settings else f"{key} = {value}\n{settings}"
        (folder / "area.toml").write_text(settings)


def prepare(args: argparse.Namespace, fleet: Path) -> list[str]:
    """Writes the fleet that is drilled, and returns each cycle's kind."""
    source = args.fleet or fleet
    if not source.exists():
        shape = {"areas": args.areas, "seed": args.seed, "buses": args.buses, "mix": args.mix}
        shape |= {"drill": "day", "cycles": args.storms + args.calm + 2, "out": source}
        shape |= {"transmission": args.transmission} if args.transmission else {}
        flags = [f"--{name}={value}" for name, value in shape.items()]
        flags += ["--market"] * args.market
        generator = args.generator or args.flexgate
        subprocess.run([generator, "generate", *flags], check=True, stdout=subprocess.DEVNULL)
    if args.fleet:
        shutil.copytree(source, fleet, copy_function=shutil.copyfile)
        for folder, _, _ in os.walk(fleet):
            Path(folder).chmod(0o755)
    storms = storms_of(fleet, args.storms)
    if args.end_charges:
        vary_stores(fleet, storms)
    gate, events = ("gate", "", "ready"), []
    for number, storm in enumerate(storms):
        events += [("wait", "", "results")] * (number > 0)
        events += [*(("weather", area, file) for area, file in storm.items()), gate]
    events += [gate] * args.calm
    if args.restart:
        # With no standbys, `shipped` only waits for every area's full summary.
        events += [("wait", "", "results"), ("wait", "", "shipped")]
        events += [("kill", "areas", "0"), gate]
    if not args.gates_wait:
        # A drill whose gates all wait tells its areas so. This last one doesn't, and isn't timed.
        events += [("wait", "", "results"), ("gate", "", "")]
    columns = ["at_s", "event", "target", "value"]
    gates_before = accumulate((it == gate for it in events), initial=0)
    times = (str(args.every * it) for it in gates_before)
    rows = [
        dict(zip(columns, [at, *it], strict=True)) for at, it in zip(times, events, strict=False)
    ]
    write_table(fleet / "events.csv", rows)
    return ["storm"] * len(storms) + ["calm"] * args.calm + ["restart"] * args.restart


class Usage:
    """What a drill's processes have used over time, by the kernel's counters."""

    def __init__(self, out: Path) -> None:
        self.out = out
        # Each process's folder under `cluster`, or None if it is not the drill's.
        self.names: dict[int, str | None] = {}
        self.used: dict[int, float] = {}
        self.times_ns: list[int] = []
        self.cpu_s: list[dict[str, float]] = []
        self.private_mb: list[tuple[int, float]] = []
        # When each was first seen, since it last started.
        self.began_ns: dict[str, int] = {}

    def follow(self, drill: subprocess.Popen[bytes]) -> None:
        self.names[drill.pid] = "drill"
        while drill.poll() is None:
            self.find(drill.pid)
            self.sample()
            time.sleep(SAMPLE_S)

    def find(self, drill: int) -> None:
        for pid in {int(it) for it in os.listdir("/proc") if it.isdigit()} - self.names.keys():
            words = read_proc(pid, "cmdline").split("\0")
            own = [it for it in words if it.startswith(f"{self.out}/cluster/")]
            if own:
                name = self.names[pid] = Path(own[0]).relative_to(self.out).parts[1]
                self.began_ns[name] = time.time_ns()
            # A child has the drill's command until it has started.
            elif read_proc(pid, "stat").rpartition(")")[2].split()[1:2] != [str(drill)]:
                self.names[pid] = None

    def sample(self) -> None:
        cpu_s: dict[str, float] = defaultdict(float)
        areas = []
        for pid, name in self.names.items():
            if name:
                try:
                    # This is how Linux numbers the clock of a whole process.
                    self.used[pid] = max(time.clock_gettime(~pid << 3 | 2), self.used.get(pid, 0))
                    areas += [pid] * name.startswith("area")
                except OSError:
                    pass
                cpu_s[name] += self.used.get(pid, 0)
        self.times_ns.append(time.time_ns())
        self.cpu_s.append(cpu_s)
        if len(self.cpu_s) % MEMORY_EVERY == 0:
            sizes = (read_proc(pid, "statm").split() for pid in areas)
            pages = sum(int(it[1]) - int(it[2]) for it in sizes if it)
            self.private_mb.append((time.time_ns(), pages * os.sysconf("SC_PAGE_SIZE") / 1e6))

    def between(self, prefix: str, start_ns: int, end_ns: int) -> float:
        """The processor seconds of the processes whose names start so."""
        names = [it for it in self.cpu_s[-1] if it == prefix or it.startswith(f"{prefix}-")]

        def at(time_ns: int) -> float:
            place = min(max(bisect(self.times_ns, time_ns), 1), len(self.times_ns) - 1)
            first, last = self.times_ns[place - 1 : place + 1]
            before, after = (sum(self.cpu_s[it][n] for n in names) for it in (place - 1, place))
            return before + (after - before) * min((time_ns - first) / (last - first), 1)

        return at(end_ns) - at(start_ns)


def read_proc(pid: int, name: str) -> str:
    """Nothing, once the process has ended."""
    try:
        return Path(f"/proc/{pid}/{name}").read_text(errors="replace")
    except OSError:
        return ""


class History:
    """When things happened in a drill, in Unix nanoseconds."""

    def __init__(self, out: Path, cycles: int) -> None:
        # By cycle, and then by process.
        self.received: dict[int, dict[str, int]] = defaultdict(dict)
        self.reported: dict[int, dict[str, int]] = defaultdict(dict)
        self.closed: dict[int, int] = {}
        self.events: dict[str, list[int]] = defaultdict(list)
        # By process.
        self.stormed: dict[str, list[int]] = defaultdict(list)
        self.outputs = {
            it.stem: list(map(int, it.read_text().split())) for it in out.glob("history/*.outputs")
        }
        for file in (out / "history").glob("*.jsonl"):
            calls: dict[str, str] = {}
            cycle = 0
            for line in map(json.loads, file.read_text().splitlines()):
                op, is_ok = (
                    calls.setdefault(line["call"], line.get("op")),
                    line.get("outcome") == "ok",
                )
                if op == "receive" and is_ok:
                    cycle = line["cycle"]
                    self.received[cycle].setdefault(file.stem, line["at_ns"])
                elif op == "report" and is_ok:
                    self.reported[cycle].setdefault(file.stem, line["at_ns"])
                elif line.get("op") == "close" and line["cycle"] <= cycles:
                    self.closed.setdefault(line["cycle"], line["at_ns"])
                elif line.get("op") == "event":
                    self.events[line["event"]].append(line["at_ns"])
                    if line["event"] == "weather":
                        self.stormed[f"area-{line['target']}"].append(line["at_ns"])
        self.start = min(min(it) for it in self.events.values())

    def phases(self) -> list[tuple[int, str]]:
        """The start, and then when each phase ended."""
        marks = [(self.start, "")]
        for cycle, closed in sorted(self.closed.items()):
            marks.append((closed, f"{cycle} summaries"))
            marks.append((min(self.received[cycle].values()), f"{cycle} solve"))
            marks.append((max(self.reported[cycle].values()), f"{cycle} results"))
        return sorted(marks)


def prices_of_use(summary: Figures) -> list[float]:
    """For each period, the share of the day's stored energy that a unit of `energy_use` takes."""
    count, links = len(summary["periods"]), summary["links"]
    prices = [
        max(up[2], down[2]) for up, down in zip(*(it["terms"] for it in links[:2]), strict=True)
    ]
    # Then each period has a link for each class's stock, and one for its room.
    classes = (len(links) - 2) // (2 * count)
    for own in range(classes):
        sides = [links[2 + 2 * (period * classes + own) :][:2] for period in range(count)]
        span = max(1e-300, *accumulate(sum(it["max"] for it in pair) for pair in sides))
        for period, pair in enumerate(sides):
            prices[period] = max(
                prices[period], min(sum(it["terms"][1][2] for it in pair) / span, 1)
            )
    return prices


def slice_area(period: Figures, energy_use: float) -> float:
    """The area that a period's facets leave at an `energy_use`, with no pole in play."""
    reach = 4 * max(abs(it[2]) / math.hypot(it[0], it[1]) for it in period["outer"])
    corners = [(-reach, -reach), (reach, -reach), (reach, reach), (-reach, reach)]
    for p, q, use, *_, bound in period["facets"]:
        beyond = [p * x + q * y + use * energy_use - bound for x, y in corners]
        if (p or q) and max(beyond, default=0) > 0:
            pairs, corners = list(zip(corners, beyond, strict=True)), []
            for (a, over_a), (b, over_b) in pairwise([*pairs, pairs[0]]):
                corners += [a] * (over_a <= 0)
                if over_a * over_b < 0:
                    part = over_a / (over_a - over_b)
                    corners.append((a[0] + part * (b[0] - a[0]), a[1] + part * (b[1] - a[1])))
    return sum(a[0] * b[1] - a[1] * b[0] for a, b in pairwise(corners + corners[:1])) / 2


def judge(file: Path) -> tuple[float, list[float]]:
    """A summary's mean area, where each period may use the whole day's energy, and its errors."""
    summary = json.loads(file.read_text())
    judged = list(zip(summary["periods"], prices_of_use(summary), strict=True))[::JUDGED_EVERY]
    areas = [slice_area(period, 1 / max(price, 1)) for period, price in judged]
    return statistics.mean(areas), [it["error_mva"] for it in summary["periods"]]


def quality(out: Path, schedule: Figures) -> Figures:
    versions = {area: it["version"] for area, it in schedule["areas"].items() if it["version"]}
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        files = [out / f"summaries/{area}/{version}.json" for area, version in versions.items()]
        judged = list(pool.map(judge, files, chunksize=4))
    return {
        "area_by_id": {area: it[0] for area, it in zip(versions, judged, strict=True)},
        "area_mva2": sum(it[0] for it in judged),
        "error_mva": statistics.median([error for it in judged for error in it[1]] or [0]),
        "first_error_mva": statistics.median([it[1][0] for it in judged] or [0]),
    }


def running_period(usage: Usage, history: History, start: int, gate: int) -> Figures:
    """From a storm to the outputs that replace those in force, in the areas that replaced them.

    An area seeks those before it begins its summary.
    """
    spans = {}
    for area, storms in history.stormed.items():
        for began in (it for it in storms if start <= it < gate):
            if written := [it for it in history.outputs.get(area, []) if began < it < gate]:
                spans[area] = began, written[0]
    return {
        "replaced": len(spans),
        "running_cpu_s": sum(usage.between(area, *it) for area, it in spans.items()),
        "running_s": max(((end - began) / 1e9 for began, end in spans.values()), default=0),
    }


def cycles_of(out: Path, kinds: list[str], usage: Usage, history: History) -> list[Figures]:
    report = json.loads((out / "report.json").read_text())
    schedules = {it["id"]: it for it in json.loads((out / "final.json").read_text())["schedules"]}
    cycles, start = [], history.start
    for kind, cycle in zip(kinds, report["cycles"][: len(kinds)], strict=True):
        number = cycle["cycle"]
        results, earlier = history.reported[number], history.reported[number - 1]
        if kind == "restart":
            start, earlier = min(history.events["kill"]), {}
            cycle["cycle_s"] = (max(results.values()) - start) / 1e9
            cycle["restart_s"] = (history.closed[number] - start) / 1e9
            cycle["starting_s"] = (max(usage.began_ns.values()) - start) / 1e9
        # Cycles overlap, so each area is counted from one of its own results to the next.
        used = {it: usage.between(it, earlier.get(it, start), end) for it, end in results.items()}
        end = max(results.values())
        sizes = [size for at_ns, size in usage.private_mb if start <= at_ns <= end]
        cycle |= {"kind": kind, "private_mb": max(sizes, default=0)}
        cycle |= {"areas_cpu_s": sum(used.values()), "cpu_s_by_area": used}
        cycle |= running_period(usage, history, start, history.closed[number])
        cycle["savings"] = cycle["cost_on_plan"] - cycle["cost"]
        cycle["failed"] = cycle["verification_failed"] + cycle["unverifiable"]
        if (out / "summaries").exists():
            cycle |= quality(out, schedules[cycle["schedule_id"]])
        cycles.append(cycle)
        start = end
    return cycles


COLUMNS = [
    ("cycle_s", "cycle s", ".2f"),
    ("gate_to_verified_s", "gate to last result s", ".2f"),
    ("areas_cpu_s", "areas' CPU s", ".2f"),
    ("replaced", "outputs replaced", "d"),
    ("running_cpu_s", "their CPU s", ".2f"),
    ("running_s", "the last, s", ".2f"),
    ("private_mb", "private MB", ".0f"),
    ("on_fallback", "fallbacks", "d"),
    ("coarse", "coarse", "d"),
    ("failed", "failed", "d"),
    ("area_mva2", "area MVA^2", ".2f"),
    ("error_mva", "error_mva", ".4f"),
    ("first_error_mva", "in period 0", ".4f"),
    ("savings", "savings", ".1f"),
]


def show(cycles: list[Figures], others: list[Figures] | None = None) -> None:
    """With `others`, each figure is shown as a multiple of theirs."""
    columns = [it for it in COLUMNS if all(it[0] in own for own in [*cycles, *(others or [])])]
    print(" " * 10, *(f"{title:>9}" for _, title, _ in columns), sep="  ")
    for place, cycle in enumerate(cycles):
        cells = [f"{cycle['cycle']:2} {cycle['kind']:7}"]
        for key, title, form in columns:
            cell = format(cycle[key], form)
            if others:
                other = others[place][key]
                cell = (
                    f"{cycle[key] - other:+}"
                    if form == "d"
                    else f"x{cycle[key] / (other or 1):.4f}"
                )
            cells.append(cell.rjust(max(len(title), 9)))
        if others and (old := others[place].get("area_by_id")) and "area_by_id" in cycle:
            kept = sorted((cycle["area_by_id"].get(it, 0) / (old[it] or 1), it) for it in old)
            cells.append(f"least area: {kept[0][1]} x{kept[0][0]:.4f},")
            cells.append(f"{sum(it < KEPT for it, _ in kept)} under x{KEPT}")
        print(*cells, sep="  ")


def show_costliest(cycles: list[Figures], count: int) -> None:
    for cycle in cycles:
        used = sorted(cycle["cpu_s_by_area"].items(), key=lambda it: -it[1])
        cells = [f"{name.removeprefix('area-')} {cpu_s:.1f}" for name, cpu_s in used[:count]]
        median = statistics.median(it for _, it in used)
        print(f"CPU s in cycle {cycle['cycle']}:", *cells, f"median {median:.2f}", sep="  ")


def show_phases(usage: Usage, history: History) -> None:
    print(f"{'processor s':12}", *(f"{it:>9}" for it in ["wall s", *ROLES]))
    for (start, _), (end, phase) in pairwise(history.phases()):
        used = [(end - start) / 1e9, *(usage.between(role, start, end) for role in ROLES)]
        print(f"{phase:12}", *(f"{it:9.2f}" for it in used))


def headline(cycles: list[Figures], total_cpu_s: float) -> str:
    storms, calm = ([it for it in cycles if it["kind"] == kind] for kind in ["storm", "calm"])
    figures = {f"storm{n}_s": it["cycle_s"] for n, it in enumerate(storms, 1)}
    if storms:
        figures["storm_s"] = statistics.mean(it["cycle_s"] for it in storms)
        figures["last_storm_ratio"] = storms[-1]["cycle_s"] / storms[0]["cycle_s"]
        figures["storm_gate_s"] = statistics.mean(it["gate_to_verified_s"] for it in storms)
    if calm:
        figures["calm_s"] = statistics.median(it["cycle_s"] for it in calm)
    if (last := cycles[-1])["kind"] == "restart":
        figures |= {it: last[it] for it in ("restart_s", "starting_s")}
        figures |= {"restart_storms": last["restart_s"] / storms[0]["cycle_s"]} if storms else {}
    figures |= {"areas_cpu_s": total_cpu_s, "private_mb": max(it["private_mb"] for it in cycles)}
    return " ".join(f"{name}={value:.2f}" for name, value in figures.items())


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--flexgate", type=Path, help="the program; if none, this checkout's is built")
    add("--fleet", type=Path, help="a fleet to copy, or to write first if it isn't there")
    add("--generator", type=Path, help="the program that writes the fleet, if it is another")
    add("--areas", type=int, default=380)
    add("--seed", type=int, default=1)
    add("--buses", default="500-3000", help="in each area, as MIN-MAX")
    add("--mix", default="realistic", help="the kinds of area, as for generate")
    add("--transmission", type=Path, help="a MATPOWER case to attach the areas to")
    add("--market", action="store_true", help="give generators plans, and some areas orders")
    add("--storms", type=int, default=3)
    add("--calm", type=int, default=1, help="calm cycles after the storms")
    add("--end-charges", action="store_true", help="add those, and many charger profiles")
    add("--restart", action="store_true", help="then restart every area, from 0.6.0 on")
    add("--gates-wait", action="store_true", help="tell areas so, which spares coarse summaries")
    add("--every", type=int, default=0, help="seconds between cycles, to count idle-time work too")
    add("--area-threads", type=int, help="if none, the drill's default")
    add("--phases", action="store_true", help="show each role's processor time in each phase")
    add("--costliest", type=int, metavar="N", help="name the areas that used most in each cycle")
    add("--no-quality", action="store_true", help="don't export and judge the summaries")
    add("--json", type=Path, help="save the figures there")
    add("--against", type=Path, help="compare with figures that --json saved")
    add("--out", type=Path, help="keep the fleet and the drill's files in this new folder")
    return parser.parse_args()


def main() -> None:
    args = arguments()
    if not args.flexgate:
        root = Path(__file__).resolve().parent.parent
        subprocess.run(["cargo", "build", "--release", "-p", "flexgate"], cwd=root, check=True)
        args.flexgate = root / "target/release/flexgate"
    args.flexgate = args.flexgate.resolve()
    with tempfile.TemporaryDirectory() as scratch:
        folder = (args.out or Path(scratch)).resolve()
        folder.mkdir(parents=True, exist_ok=not args.out)
        fleet, out, log = folder / "fleet", folder / "out", folder / "drill.log"
        kinds, usage = prepare(args, fleet), Usage(out)
        command = [args.flexgate, "drill", fleet, f"--out={out}"]
        command += ["--export"] * (not args.no_quality)
        command += [f"--area-threads={args.area_threads}"] * bool(args.area_threads)
        with log.open("w") as file, subprocess.Popen(command, stdout=file, stderr=file) as drill:
            usage.follow(drill)
        if drill.returncode:
            sys.exit("the drill failed:\n" + "\n".join(log.read_text().splitlines()[-12:]))
        history = History(out, len(kinds))
        cycles = cycles_of(out, kinds, usage, history)
    if args.phases:
        show_phases(usage, history)
    if args.costliest:
        show_costliest(cycles, args.costliest)
    show(cycles)
    if args.against:
        print(f"against {args.against}:")
        show(cycles, json.loads(args.against.read_text()))
    if args.json:
        args.json.write_text(json.dumps(cycles))
    print(headline(cycles, usage.between("area", history.start, history.phases()[-1][0])))


if __name__ == "__main__":
    main()
