"""A study solves its gate as it was.

An area's connection is narrowed after a cycle that used its summary. With `--control` it is widened.
"""

import subprocess

from harness import CONTROL, FLEXGATE, main
from harness.grids import tree
from harness.hand import enrol
from harness.secure_exchange import Exchange


def check():
    x = Exchange(periods=1)
    x.add_area("town", 1, 0)
    x.begin({"transmission.m": tree(3, 100), "interfaces.csv": "area,bus\ntown,2\n"})
    x.offer("town", (40, 50, -1, 1))
    x.schedule()
    enrol(x, "town", 1, 0, 3000 if CONTROL else 10)
    folder, config = x.folder("scheduler") / "study", x.folder("scheduler") / "config.toml"
    subprocess.run([FLEXGATE, "study", folder, "--save", "--config", config], check=True)
    said = subprocess.run([FLEXGATE, "study", folder], check=True, capture_output=True, text=True)
    return "on fallback" not in said.stderr, f"the study warns {said.stderr[-150:]!r}"


main(check)
