"""Imports public distribution networks, and compares each plan's exchange with pandapower's.

    pip install pandapower simbench
    python3 bench/public_networks.py target/release/flexgate [EARLIER_FLEXGATE]

For the comparison all taps are locked as they were saved, and the interface has its saved voltage.
With an earlier program, it also says what only one of the two refuses.
"""

import inspect
import json
import re
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pandapower
import pandapower.networks
import simbench

FAMILIES = "cigre|dickert|kerber|simple_pandapower|examples|synthetic_voltage|ieee_european"
SIMBENCH = r"1-(LV|MV|HV)-\w+--(0-no_sw|2-sw)|1-(MVLV|HVMV)-\w+-all-0-sw"
START = "2015-12-31T23:00:00Z"


def networks() -> Iterator[tuple[str, pandapower.pandapowerNet]]:
    for name, make in inspect.getmembers(pandapower.networks, inspect.isfunction):
        needs = [it for it in inspect.signature(make).parameters.values() if it.default is it.empty]
        if re.search(FAMILIES, make.__module__) and all(it.kind == it.VAR_KEYWORD for it in needs):
            yield name, make()
    yield "case33bw", pandapower.networks.case33bw()
    for name in ("mv_oberrhein", "lv_schutterwald"):
        for part, net in enumerate(getattr(pandapower.networks, name)(separation_by_sub=True)):
            yield f"{name} {part}", net
    for code in simbench.collect_all_simbench_codes():
        if re.fullmatch(SIMBENCH, code):
            net = simbench.get_simbench_net(code)
            net.profiles = {name: frame.iloc[:4] for name, frame in net.profiles.items()}
            yield code, net


def true_exchange(net: pandapower.pandapowerNet) -> complex:
    if "profiles" in net:
        net.trafo["tap_changer_type"] = "Ratio"
        series = simbench.get_absolute_values(net, profiles_instead_of_study_cases=True)
        for (table, column), values in series.items():
            if values.shape[1]:
                net[table][column] = values.iloc[0]
    pandapower.runpp(net, numba=False, tolerance_mva=1e-8)
    return complex(net.res_ext_grid.p_mw.sum(), net.res_ext_grid.q_mvar.sum())


def run(program: str, *words: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([program, *map(str, words)], capture_output=True, text=True, check=False)


def judge(net: pandapower.pandapowerNet, folder: Path, program: str, earlier: str) -> str:
    file, area = folder / "grid.json", folder / "area"
    pandapower.to_json(net, str(file))
    now, then = (
        run(it, "import", file, "--out", out, "--start", START, "--periods", 4)
        for it, out in ((program, area), (earlier, folder / "earlier"))
    )
    if now.returncode:
        verdict = "refused" if then.returncode else "newly refused"
        return f"{verdict}: {now.stderr.splitlines()[0].replace(str(file), file.name)}"
    locked = json.dumps([f"trafo:{index}" for index in net.trafo.index])
    (area / "area.toml").write_text(
        f'id = "a"\noperator = "o"\nnetwork = "network.json"\nlocked = {locked}\n'
    )
    found = re.search(r"at first (\S+) MW and (\S+) Mvar", run(program, "validate", area).stdout)
    if not found:
        return "no power flow"
    miss = abs(complex(*map(float, found.groups())) - true_exchange(net))
    supply = re.findall(r"^supply +(.*)", now.stdout, re.MULTILINE)[0]
    is_past, was_past = ("plan past a limit" in it.stdout for it in (now, then))
    plan = {(True, False): ", plan newly past a limit", (False, True): ", plan now within limits"}
    return f"{1000 * miss:.2f} kVA off, supply {supply}{plan.get((is_past, was_past), '')}"


def main() -> None:
    for name, net in networks():
        with tempfile.TemporaryDirectory() as folder:
            print(f"{name}: {judge(net, Path(folder), sys.argv[1], sys.argv[-1])}", flush=True)


if __name__ == "__main__":
    main()
