"""`flexgate inputs --cycle` and the Python client's `inputs(version)` give the files that a schedule was made from.

A rolling forecast has dropped the cycle's first period before the gate, so the schedule takes that row from the one before.
With `--control` the newest forecast still has that period.
"""

from harness import CONTROL, TOP, iso, main
from harness.formats import PERIOD_S
from harness.tied import Tied


def check():
    x = Tied()
    x.start_areas("t", "u")
    x.wait_for_summaries()
    for revision, first in (101, 0), (102, 0 if CONTROL else 1):
        lines = (f"{iso(x.first + PERIOD_S * n)},{revision / 100}\n" for n in range(first, 130))
        name = x.deliver("scheduler", "profiles.csv", "time,load\n" + "".join(lines), revision)
        assert x.ack("scheduler", name)[0] == 200
    cycle = x.gate()
    x.flexgate("inputs", "--cycle", cycle, "--out", "used")
    fetched = {
        "the command": [it.read_bytes() for it in (TOP / "used").rglob("*") if it.is_file()],
        "the Python client": x.admin.inputs(x.ended(cycle).schedule.inputs).values(),
    }
    row = f"\n{iso(x.first)},".encode()
    has_row = {who: any(row in it for it in files) for who, files in fetched.items()}
    return all(has_row.values()), f"has the forecast of the schedule's first period: {has_row}"


main(check)
