"""A statement covers the periods from `--from` and before `--until`.

They are given as `2027-01-08T22:30[Europe/Berlin]`, which it accepts. With `--control` the zone is in `--zone`.
"""

from datetime import datetime
from zoneinfo import ZoneInfo

from harness import CONTROL, PERIOD_S, TOP, main, rows
from harness.upkeep import Upkeep

ZONE = "Europe/Berlin"


def check():
    x = Upkeep(with_ties=False)
    x.go_live()
    for _ in range(10):
        x.play_cycle()
    local = lambda n: (
        datetime.fromtimestamp(x.first_start + n * PERIOD_S, ZoneInfo(ZONE)).strftime("%FT%H:%M")
        + f"[{ZONE}]" * (not CONTROL)
    )
    if x.run(
        "statement",
        "--from",
        local(0),
        "--until",
        local(2),
        "--area",
        "a001",
        *["--zone", ZONE] * CONTROL,
    )[0]:
        return not CONTROL, "that form is refused"
    cycles = [it["cycle"] for it in rows(TOP / "statement/statement.csv")]
    return cycles == ["1", "2"], f"asked for cycles 1 and 2, it has {cycles}"


main(check)
