"""Takes whole SimBench grids from their files to a verified schedule, judged by pandapower.

    pip install pandapower simbench
    python3 bench/simbench_grids.py [CODE...]

For each grid it runs `import`, `generate --around` and `drill`. It then dispatches series from the
edge of the summary at both ends of the band. pandapower replays those on the original grid, with
SimBench's own profiles and with the substation's taps moved until the busbars have that voltage.
"""

import argparse
import json
import re
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pandapower
import pandas as pd
import simbench
from drills import Flexgate
from scipy.optimize import linprog
from scipy.sparse import block_diag, lil_matrix, vstack

CODES = [
    "1-LV-rural1--2-sw",
    "1-MV-rural--2-sw",
    "1-MV-urban--2-sw",
    "1-MV-comm--2-sw",
    "1-MVLV-rural-all-2-sw",
    "1-MVLV-semiurb-all-0-no_sw",
    "1-MVLV-urban-all-2-sw",
    "1-MVLV-comm-all-2-sw",
]
FIRST_ROW = pd.Timestamp("2015-12-31T23:00:00Z")
PERIOD = pd.Timedelta(minutes=15)
ALLOWED_MISS_MVA = 1e-3
ROUNDING = 1e-6

Summary = dict[str, Any]


@dataclass
class Verdict:
    """The worst of what pandapower found."""

    miss_mva: float = 0.0
    past_voltage_pu: float = -np.inf
    loading: float = 0.0
    substation_loading: float = 0.0
    tap: float = 0.0

    def breaks_a_limit(self) -> bool:
        return self.past_voltage_pu > ROUNDING or self.loading > 1 + ROUNDING


class Grid:
    """The grid as SimBench ships it."""

    def __init__(self, code: str, file: Path, derating: float) -> None:
        net = self.net = simbench.get_simbench_net(code)
        self.regulators = net.trafo.index[net.trafo.autoTap == 1]
        net.trafo.loc[self.regulators, "max_loading_percent"] *= derating
        pandapower.to_json(net, str(file))
        self.series = simbench.get_absolute_values(net, profiles_instead_of_study_cases=True)
        # SimBench gives its taps no type, without which pandapower 3 leaves them at neutral.
        net.trafo["tap_changer_type"] = "Ratio"

    def load(self, time: str) -> None:
        row = (pd.Timestamp(time) - FIRST_ROW) // PERIOD
        for (table, column), values in self.series.items():
            if values.shape[1]:
                self.net[table][column] = values.iloc[row]

    def give(self, device: str, power: complex) -> None:
        table, index = device.split(":")
        sign = -1 if table == "storage" else 1
        self.net[table].loc[int(index), ["p_mw", "q_mvar"]] = sign * power.real, sign * power.imag

    def solve(self, voltage: float, verdict: Verdict) -> complex:
        """Returns the exchange at the interface, which is held at `voltage`."""
        net, regulators = self.net, self.regulators
        if regulators.empty:
            net.ext_grid["vm_pu"] = voltage
        for _ in range(30):
            pandapower.runpp(net, numba=False, tolerance_mva=1e-8)
            errors = net.res_trafo.vm_lv_pu[regulators] - voltage
            if (errors.abs() < 1e-8).all():
                break
            ratio = 1 + net.trafo.tap_pos[regulators] * net.trafo.tap_step_percent[regulators] / 100
            steps = ratio * errors / voltage * 100 / net.trafo.tap_step_percent[regulators]
            net.trafo.loc[regulators, "tap_pos"] += steps
        else:
            raise SystemExit("the taps did not settle")
        volts = net.res_bus.vm_pu
        past = max((volts - net.bus.max_vm_pu).max(), (net.bus.min_vm_pu - volts).max())
        lines = net.res_line.loading_percent / net.line.max_loading_percent
        trafos = net.res_trafo.loading_percent / net.trafo.max_loading_percent
        verdict.past_voltage_pu = max(verdict.past_voltage_pu, past)
        verdict.loading = max(verdict.loading, lines.max(), trafos.max())
        if regulators.empty:
            return complex(net.res_ext_grid.p_mw.sum(), net.res_ext_grid.q_mvar.sum())
        verdict.substation_loading = max(verdict.substation_loading, trafos[regulators].max())
        verdict.tap = max(verdict.tap, net.trafo.tap_pos[regulators].abs().max())
        flows = net.res_trafo.loc[regulators]
        return -complex(flows.p_lv_mw.sum(), flows.q_lv_mvar.sum())


def edge_series(summary: Summary, judged: range, random: np.random.Generator) -> list[complex]:
    """The series that goes furthest in a random direction in each of the judged periods."""
    facets = [np.array(period["facets"]) for period in summary["periods"]]
    firsts = np.cumsum([0, *(rows.shape[1] - 1 for rows in facets)])
    links = lil_matrix((len(summary["links"]), firsts[-1]))
    for row, link in enumerate(summary["links"]):
        for period, column, weight in link["terms"]:
            links[row, firsts[period] + column] += weight
    costs = np.zeros(firsts[-1])
    for period in judged:
        costs[firsts[period] : firsts[period] + 2] = random.normal(size=2)
    matrix = vstack([block_diag([rows[:, :-1] for rows in facets]), links])
    bounds = [*np.concatenate([rows[:, -1] for rows in facets])]
    bounds += [link["max"] for link in summary["links"]]
    found = linprog(costs, matrix, bounds, bounds=(None, None)).x
    return [complex(found[first], found[first + 1]) for first in firsts[:-1]]


def run(flexgate: Flexgate, folder: Path, line: str) -> None:
    command = [str(flexgate.program.resolve()), *line.split()]
    subprocess.run(command, cwd=folder, check=True, capture_output=True, text=True)


def judge_dispatches(flexgate: Flexgate, folder: Path, grid: Grid, stride: int) -> Verdict:
    summary: Summary = json.loads((folder / "summary/summary.json").read_text())
    times = [period["start"] for period in summary["periods"]]
    verdict, random = Verdict(), np.random.default_rng(1)
    for end, voltage in enumerate(summary["interface_voltage_pu"]):
        judged = range(end * stride // 2, len(times), stride)
        series = edge_series(summary, judged, random)
        columns = {"time": times, "p_mw": np.real(series), "q_mvar": np.imag(series)}
        pd.DataFrame(columns).to_csv(folder / "setpoints.csv", index=False)
        files = "--summary summary --setpoints setpoints.csv --out outputs.csv"
        run(flexgate, folder, f"dispatch area {files} --interface-voltage {voltage}")
        outputs = pd.read_csv(folder / "outputs.csv")
        for period in judged:
            grid.load(times[period])
            for row in outputs[outputs.time == times[period]].itertuples():
                grid.give(row.id, complex(row.p_mw, row.q_mvar))
            miss = abs(grid.solve(voltage, verdict) - series[period])
            tolerance = summary["periods"][period].get("tolerance_mva", 0)
            verdict.miss_mva = max(verdict.miss_mva, miss - tolerance)
    return verdict


def is_confirmed(folder: Path, grid: Grid, refusal: str) -> bool:
    """Whether the first refused period breaks a limit on plan, and with flexible devices off."""
    times = re.findall(r"no dispatch that keeps .*?(\d{4}-\S+Z)", refusal)
    band = json.loads(re.findall(r"\[.*\]", (folder / "area/area.toml").read_text())[0])
    devices = pd.read_csv(folder / "area/devices.csv")
    verdicts = [Verdict(), Verdict()]
    for time in times:
        grid.load(time)
        for verdict in verdicts:
            for voltage in band:
                grid.solve(voltage, verdict)
            for device in devices.id[devices.kind != "load"]:
                grid.give(device, 0)
    return all(verdict.breaks_a_limit() for verdict in verdicts)


def study(flexgate: Flexgate, folder: Path, code: str, args: argparse.Namespace) -> bool:
    grid = Grid(code, folder / "grid.json", args.derating)
    row = f"| `{code}` | {len(grid.net.bus):,} |"
    run(flexgate, folder, f"import grid.json --out area --flexible --start {args.start}")
    try:
        run(flexgate, folder, "summarize area --out summary --threads 4")
    except subprocess.CalledProcessError as refused:
        agrees = is_confirmed(folder, grid, refused.stderr)
        print(row, refused.stderr.strip(), f"(pandapower agrees: {agrees}) |", flush=True)
        return agrees
    run(flexgate, folder, "generate --around area --cycles 1 --out fleet")
    flexgate.drill(folder / "fleet", folder / "drill", "--replicas=3")
    part = json.loads((folder / "drill/final.json").read_text())["schedules"][0]["areas"]["area"]
    result = part["result"] if part["version"] is not None else "on fallback"
    found = judge_dispatches(flexgate, folder, grid, args.stride)
    print(
        f"{row} {result} | {1000 * found.miss_mva:.2f} | {-found.past_voltage_pu:.5f} | "
        f"{found.loading:.2%} | {found.substation_loading:.1%} | {found.tap:.1f} |",
        flush=True,
    )
    is_in_range = not (found.tap > grid.net.trafo.tap_max[grid.regulators]).any()
    is_safe = is_in_range and not found.breaks_a_limit()
    return result == "passed" and found.miss_mva <= ALLOWED_MISS_MVA and is_safe


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("codes", nargs="*", default=CODES, metavar="CODE")
    parser.add_argument("--flexgate", type=Path, help="the program; if none, it is built")
    parser.add_argument("--start", default="2016-06-01T00:00:00Z", help="a time in 2016")
    parser.add_argument("--stride", type=int, default=6, help="judges one period in so many")
    parser.add_argument("--derating", type=float, default=1, help="scales the substation's limits")
    args = parser.parse_args()
    flexgate, failed = Flexgate(args.flexgate), []
    print("| grid | buses | schedule | miss, kVA | voltage left, pu | loading | substation | tap |")
    print("| --- " * 8 + "|")
    for code in args.codes:
        with tempfile.TemporaryDirectory() as scratch:
            if not study(flexgate, Path(scratch), code, args):
                failed.append(code)
    if failed:
        raise SystemExit(f"these failed: {', '.join(failed)}")


if __name__ == "__main__":
    main()
