"""N24: the converter takes a RAW or .mat file, or says why it can't.

One file is RAW version 34. The other is a .mat file whose one case isn't called `mpc`. The control has version 33, and `mpc`.
"""

import subprocess
import sys

import scipy.io
from harness import CONTROL, TOP, cases, main
from harness.foreign import raw
from harness.script import ROOT
from harness.transmission import parse

VERSION_34 = f"""0,100,34,0,1,50 /
A small grid

0 / END OF SYSTEM-WIDE DATA
1,'B1',400,3,1,1,1,1.0,0.0,1.1,0.9,1.1,0.9
2,'B2',400,1,1,1,1,1.0,0.0,1.1,0.9,1.1,0.9
0 /
2,'1',1,1,1,100,10,0,0,0,0,1,1,0,0,0,0
0 /
0 /
1,'1',100,0,300,-300,1.02,0,500,0,0.2,0,0,1,1,100,900,0,1,1
0 /
1,2,'1',0.001,0.01,0,'LINE',200,240,300{9 * ",0"},0,0,0,0,1,1,10,1,1
""" + 18 * "0 /\n" + "Q\n"  # fmt: skip


def check():
    plain = raw(
        [(1, 400, 3), (2, 400, 1)],
        [(2, 100, 10)],
        [(1, 100, 900)],
        [(1, 2, 1, 0.001, 0.01, 200, 240, 300, 1)],
    )
    (TOP / "grid.raw").write_text(plain if CONTROL else VERSION_34)
    scipy.io.savemat(TOP / "grid.mat", {"mpc" if CONTROL else "case4": parse(cases.FOUR_BUSES)})
    wrong = []
    for name in "grid.raw", "grid.mat":
        command = [sys.executable, ROOT / "tools/convert/to_matpower.py", name, "out.m"]
        said = subprocess.run(command, cwd=TOP, capture_output=True, text=True).stderr
        if "Traceback" in said:
            wrong.append(f"{name}: a traceback, ending in {said.strip().splitlines()[-1]}")
    return not wrong, "; ".join(wrong) or "no traceback"


main(check)
