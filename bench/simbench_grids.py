"""Checks that whole SimBench grids, saved by pandapower, give pandapower's own exchange.

pip install pandapower simbench
python3 bench/simbench_grids.py [CODE...]
"""

import argparse
import re
import subprocess
import tempfile
from pathlib import Path

import pandapower
import simbench

VALIDATE = ["cargo", "run", "-q", "--release", "-p", "flexgate", "--", "validate"]
CODES = [
    "1-LV-rural1--2-sw",
    "1-MV-urban--1-sw",
    "1-HV-urban--0-sw",
    "1-HVMV-urban-all-0-sw",
    "1-MVLV-rural-all-2-sw",
    "1-MVLV-comm-all-1-sw",
    "1-MVLV-semiurb-all-0-no_sw",
    "1-MVLV-urban-all-2-sw",
]
# `validate` prints four decimals.
TOLERANCE_MVA = 1e-4


def exchange(net: pandapower.pandapowerNet) -> complex:
    """The plan's exchange as flexgate reads it."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        pandapower.to_json(net, str(folder / "network.json"))
        (folder / "area.toml").write_text('id = "a"\noperator = "o"\nnetwork = "network.json"\n')
        (folder / "profiles.csv").write_text("time\n2027-06-01T10:00:00Z\n")
        report = subprocess.check_output([*VALIDATE, name], text=True)
    active, reactive = re.findall(r"at first (\S+) MW and (\S+) Mvar", report)[0]
    return complex(float(active), float(reactive))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("codes", nargs="*", default=CODES, metavar="CODE")
    for code in parser.parse_args().codes:
        net = simbench.get_simbench_net(code)
        pandapower.runpp(net, numba=False)
        expected = complex(net.res_ext_grid.p_mw.sum(), net.res_ext_grid.q_mvar.sum())
        gap = abs(exchange(net) - expected)
        print(f"{code}: {len(net.bus)} buses, {expected:.4f} MVA, within {gap:.0e}")
        if not gap < TOLERANCE_MVA:
            raise SystemExit("the exchanges differ")


if __name__ == "__main__":
    main()
