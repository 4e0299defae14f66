"""`referee reference` must trace a generated area with unlike stores, or give no verdict (2). It must not crash, which reads as a fail (1).

The control is a generated radial area.
"""

import sys

from harness import CONTROL, TOP, Stuck, main
from harness.summaries import generated, run


def check():
    area = generated(
        TOP,
        "--areas",
        1,
        "--seed",
        1,
        "--mix",
        "radial" if CONTROL else "mixed-stores",
        "--buses",
        "30-40",
    )
    words = [
        "tools/referee/referee",
        "reference",
        area,
        "--periods",
        48,
        "--rays",
        8,
        "--out",
        TOP / "reference.json",
    ]
    code, text = run(*words, program=sys.executable)
    if code is None or "ModuleNotFoundError" in text:
        raise Stuck(text.splitlines()[-1])
    return "Traceback" not in text, f"it exits with {code}: {text.splitlines()[-1]}"


main(check)
