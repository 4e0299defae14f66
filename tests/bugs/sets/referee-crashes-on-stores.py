#!/usr/bin/env python3
"""`referee reference` must trace a generated area with unlike stores, or give no verdict (2). It must not crash, which reads as a fail (1).

The control is a generated radial area.
"""

from lib import *


def test(folder, is_control):
    area = generated(
        folder,
        "--areas",
        1,
        "--seed",
        1,
        "--mix",
        "radial" if is_control else "mixed-stores",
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
        folder / "reference.json",
    ]
    code, text = run(*words, program=sys.executable)
    if code is None or "ModuleNotFoundError" in text:
        raise NoVerdict(text.splitlines()[-1])
    return "Traceback" in text, f"it exits with {code}: {text.splitlines()[-1]}"


main(test)
