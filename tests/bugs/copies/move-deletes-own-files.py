"""docs/pool.md: after a week, what the move took along is deleted from `.left`. "Anything else stays until you remove it: files of your own".

An operator keeps files of its own in the area's `input`, `archive` and `keys`, under names that flexgate ignores. The area moves away, and a week
passes on that machine. With `--control` the files lie in a folder beside those.
"""

import time

from harness import CONTROL, TOP, main
from harness.pooled import homes, running

AREA, WEEK_MS = "a001", 7 * 86400_000
OWN = [
    "input/README.txt",
    "input/source/export-2026.xml",
    "archive/before-restore/cycle-1.proof",
    "keys/earlier/first.pem",
]


def check():
    x, _ = running(machines=3, areas=1, buses="30")
    first, second, (third,) = homes(x, AREA)
    names = [f"mine/{it}" if CONTROL else it for it in OWN]
    for name in names:
        (file := TOP / first / AREA / name).parent.mkdir(parents=True, exist_ok=True)
        file.write_text("the only copy\n")
    x.pool(first, "move", AREA, second, "--standby", third)
    left = x.expect(
        "the old copy to leave",
        lambda: [it for it in (TOP / first).glob(f".left/{AREA}.*") if (it / names[0]).exists()],
    )[0]
    # A folder's age is in its name.
    aged = left.rename(left.with_suffix(f".{int(time.time() * 1000) - WEEK_MS - 60_000}"))
    x.expect("it to be cleared", lambda: not (aged / "config.toml").exists())
    lost = [
        it
        for it in names
        if not any((own / it).exists() for own in (aged, TOP / second / AREA, TOP / third / AREA))
    ]
    return not lost, f"on no machine now: {lost}"


main(check)
