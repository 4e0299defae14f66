"""A series' rows are in order and 15 minutes apart, labelled as pandas does for elapsed time, or in other usual ways.

Each must give the profiles.csv of the labels 0, 1, 2. The control has only those.
"""

import json
from pathlib import Path

from lib import CONTROL, START, NoVerdict, flexgate, main

STEPS = list(range(12))
LABELS = {
    "a TimedeltaIndex": [900_000 * n for n in STEPS],
    "seconds": [900 * n for n in STEPS],
    "hours": [n / 4 for n in STEPS],
    "clock times": [f"{n // 4:02}:{n % 4 * 15:02}" for n in STEPS],
    "steps as text": [str(n) for n in STEPS],
}


def check(folder, _):
    text, plain = (
        Path(__file__).with_name("steps-in-order.json").read_text("utf-8"),
        json.dumps(STEPS).replace(" ", ""),
    )
    if text.count(plain) != 1:
        raise NoVerdict("the sample has changed")

    def profiles(name, labels):
        # The frame lies four strings deep.
        written = json.dumps(labels).replace(" ", "").replace('"', "\\" * 15 + '"')
        (folder / "grid.json").write_text(text.replace(plain, written))
        words = ("--out", folder / name, "--id", "a", "--start", START)
        status, _ = flexgate("import", folder / "grid.json", *words)
        return None if status else (folder / name / "profiles.csv").read_text()

    if not (right := profiles("plain", STEPS)):
        raise NoVerdict("the plain labels are refused")
    tried = {"steps": STEPS} if CONTROL else LABELS
    wrong = [name for name, labels in tried.items() if profiles(name, labels) != right]
    return [
        f"import refuses rows labelled with {', '.join(wrong)}"
    ] if wrong else [], "all are read alike"


main(check)
