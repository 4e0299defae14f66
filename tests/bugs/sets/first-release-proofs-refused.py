"""`check` must accept what 0.1.0 made and still proves. The archive holds six small areas, each with its summary by 0.1.0.

With `--rounding` it judges 1162 and 5378, which 0e0760a refuses too, and otherwise the rest.
The control summarizes the same areas with the program under test.
"""

import sys
import tarfile
from pathlib import Path

from harness import CONTROL, TOP, main
from harness.summaries import Summary, must, run


def check():
    with tarfile.open(Path(__file__).with_suffix(".tar.xz")) as stored:
        stored.extractall(TOP / "cases")
    refused = []
    for case in sorted((TOP / "cases").iterdir()):
        if (case.name in ("1162", "5378")) != ("--rounding" in sys.argv):
            continue
        if CONTROL:
            must(
                "summarize",
                case / "area",
                "--out",
                case / "summary",
                "--periods",
                Summary(case / "summary").T,
            )
        code, text = run("check", case / "area", "--summary", case / "summary")
        print(case.name, text)
        refused += [case.name] * (code != 0)
    return not refused, f"check refuses these summaries: {refused}"


main(check)
