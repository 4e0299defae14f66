#!/usr/bin/env python3
"""`check` must accept a summary that 0.1.0 made, and still proves, of a generated area with rings and a stated forecast error.

The control states no error.
"""

from lib import *


def test(folder, is_control):
    old = os.environ["OLD_FLEXGATE"]
    area = generated(folder, "--areas", 1, "--seed", 1016, "--mix", "rings", "--buses", "600-620")
    if not is_control:
        state_error(area, 0.03, 0.2)
    must("summarize", area, "--out", folder / "summary", "--threads", 1, program=old)
    must("check", area, "--summary", folder / "summary", program=old)
    code, text = run("check", area, "--summary", folder / "summary")
    return (
        code != 0,
        f"0.1.0 proves its summary again, and this release says: {text.splitlines()[-1]}",
    )


main(test)
