"""A lawful area gets a set.

A cable leads to 4 MW of fixed generation and 3 MW of load, with errors of 8% and 20%. By power flow, the worst of those takes it to 96%.
With `--control` it is 90%.
"""

import cmath

from harness import CONTROL, TOP, iso, main
from harness.processes import flexgate

CABLE, ERROR, BAND = complex(0.04, 0.02), 0.08, (0.98, 1.02)


def worst_current():
    def current(given, root):
        voltage = complex(root)
        for _ in range(50):
            voltage = root + CABLE * (given / voltage).conjugate()
        assert 0.91 < abs(voltage) < 1.1
        return abs(given / voltage)

    errors = [cmath.rect(ERROR * (4 + abs(3 + 0.9j)), n * cmath.tau / 360) for n in range(360)]
    return max(
        current(4 * sun - (3 + 0.9j) + it, root)
        for it in errors
        for sun in (1.2, 0.8)
        for root in BAND
    )


def check():
    folder, share = TOP / "area", 0.9 if CONTROL else 0.96
    folder.mkdir()
    files = {
        "area.toml": f'id = "t"\noperator = "op"\nnetwork = "network.m"\ninterface_voltage_pu = {list(BAND)}\n[forecast_error]\nload = {ERROR}\nsolar = 0.2\n',
        "network.m": "function mpc = t\nmpc.version = '2';\nmpc.baseMVA = 1;\n"
        "mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9; 3 1 0 0 0 0 1 1 0 20 1 1.1 0.9];\n"
        "mpc.gen = [1 0 0 999 -999 1 1 1 999 -999];\n"
        f"mpc.branch = [1 2 {CABLE.real} {CABLE.imag} 0 {worst_current() / share} 0 0 0 0 1 -360 360; 1 3 0.001 0.002 0 2 0 0 0 0 1 -360 360];\n",
        "devices.csv": "id,bus,kind,p_mw,q_mvar\nroofs,2,load,-4,0\nhomes,2,load,3,0.9\npv,3,solar,1,0.3\n",
        "profiles.csv": "time\n" + "".join(f"{iso(1811844000 + 900 * n)}\n" for n in range(96)),
    }
    for name, text in files.items():
        (folder / name).write_text(text)
    done = flexgate("summarize", folder, "--out", "out", check=False)
    return (
        not done.returncode,
        f"with the cable at {share:.0%} at worst, `summarize` exits {done.returncode}: {done.stderr.strip()[-200:]}",
    )


main(check)
