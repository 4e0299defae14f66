"""Times flexgate's power flow beside power-grid-model's, on one core, and compares their answers.

    pip install power-grid-model
    python3 bench/power_flow.py AREA...

Each area needs a MATPOWER network and a forecast of 96 periods.
"""

import argparse
import json
import statistics
import subprocess
import time
from typing import Any

import numpy as np
import power_grid_model as pgm

EXAMPLE = ["cargo", "run", "-q", "--release", "-p", "flexgate-grid", "--example", "power_flow"]
METHODS = ("iterative_current", "newton_raphson")
RUNS = 5
# These bases make one ohm one per unit, so only power needs converting.
VOLTS, WATTS = 1e3, 1e6


def complexes(pairs: list[Any]) -> Any:  # noqa: ANN401
    """An array of complex numbers, from nested [re, im] pairs."""
    return np.array(pairs) @ np.array([1, 1j])


class Peer:
    """power-grid-model, holding the network and cases that flexgate was timed on."""

    def __init__(self, report: dict[str, Any]) -> None:
        self.tables: dict[str, Any] = {}
        buses, branches = report["network"]["buses"], report["network"]["branches"]
        everywhere = np.arange(len(buses))
        self.add("node", len(buses), {"u_rated": VOLTS})
        source = {"node": 0, "status": 1, "u_ref": report["interface_voltage"], "sk": 1e22}
        self.add("source", 1, source)

        series, tap = (complexes([it[key] for it in branches]) for key in ("impedance", "tap"))
        ground = complexes([it["shunts"] for it in branches]).sum(axis=1)
        ends = {f"{end}_node": [it[end] for it in branches] for end in ("from", "to")}
        ends |= {f"{end}_status": [1] for end in ("from", "to")}
        figures = {"r1": series.real, "x1": series.imag, "g1": ground.real, "b1": ground.imag}
        turns = {"k": abs(tap), "theta": np.angle(tap)}
        self.add("generic_branch", len(branches), ends | figures | turns)

        shunts = complexes([it["shunt"] for it in buses])
        at = everywhere[shunts != 0]
        admittances = {"g1": shunts[at].real, "b1": shunts[at].imag}
        self.add("shunt", len(at), {"node": at, "status": 1} | admittances)

        drawn = -WATTS * complexes(report["cases"])
        at = everywhere[drawn.any(axis=0)]
        idle = {"status": 1, "type": pgm.LoadGenType.const_power, "p_specified": 0}
        self.add("sym_load", len(at), idle | {"node": at, "q_specified": 0})
        parts = {"p_specified": drawn[:, at].real, "q_specified": drawn[:, at].imag}
        self.cases = {name: part.copy(order="C") for name, part in parts.items()}
        self.model = pgm.PowerGridModel(self.tables)

    def add(self, component: str, count: int, columns: dict[str, Any]) -> None:
        table = pgm.initialize_array("input", component, count)
        table["id"] = sum(map(len, self.tables.values())) + np.arange(count)
        for name, values in columns.items():
            table[name] = values
        self.tables[component] = table

    def run(self, method: str) -> tuple[float, list[float]]:
        """Flows for each CPU second, and the last case's voltages."""
        start = time.process_time()
        voltages = self.model.calculate_power_flow(
            update_data={"sym_load": self.cases},
            calculation_method=method,
            error_tolerance=1e-8,
            output_component_types={"node": ["u_pu"]},
        )["node"]["u_pu"]
        return len(voltages) / (time.process_time() - start), voltages[-1].tolist()


def spread(rates: list[float]) -> str:
    return f"{statistics.median(rates):.0f} a second ({min(rates):.0f} to {max(rates):.0f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("areas", nargs="+", metavar="AREA")
    for area in parser.parse_args().areas:
        report = json.loads(subprocess.check_output([*EXAMPLE, "--", area]))
        print(f"{area}: {len(report['last_voltages'])} buses")
        print(f"  flexgate, eight at a time: {spread(report['batched'])}")
        print(f"  flexgate, one at a time, to 1e-10: {spread(report['single'])}")
        peer = Peer(report)
        for method in METHODS:
            runs = [peer.run(method) for _ in range(RUNS)]
            gap = np.abs(np.subtract(runs[0][1], report["last_voltages"])).max()
            if not gap < 1e-7:
                raise SystemExit(f"the answers differ by {gap:.1e} pu")
            rates = spread([rate for rate, _ in runs])
            print(f"  power-grid-model, {method}: {rates}, within {gap:.0e} pu")


if __name__ == "__main__":
    main()
