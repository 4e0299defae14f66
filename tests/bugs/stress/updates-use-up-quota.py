"""An area's forecast is corrected 450 times in one cycle, which is once in 2 s over a quarter-hour. Then it stands.

Each correction comes as soon as the last was saved, only to make the run short: the quota is for a cycle, not a time.
"""

from lib import *

A = "a001"


def check():
    c = Cluster(areas=2, with_ties=False)
    c.go_live(["scheduler-1"])
    lines = (TOP / A / "input/profiles.csv").read_text().splitlines()[:100]
    version = lambda: (c.status(A)["saved"] or {}).get("version", 0)
    deadline = time.monotonic() + 150
    for count in range(1, 21 if CONTROL else 451):
        before, cells = version(), lines[96].split(",")
        cells[1] = f"{0.4 + count / 5000:.4f}"
        c.deliver(A, "profiles.csv", "\n".join([*lines[:96], ",".join(cells), *lines[97:], ""]))
        if not until(lambda: version() > before, 10) or time.monotonic() > deadline:
            break
    c.feed()
    until(lambda: c.has_summary(A), 30)
    sent, health = c.cycle().bytes_in / 1e6, c.health(A)
    basis = c.admin.setpoints(A, c.gate()).basis
    if basis.HasField("summary"):
        return True, f"after {count} corrections the schedule names its summary"
    return (
        False,
        f"after {count} corrections ({sent:.0f} MB) and 30 s of quiet it is on fallback: {health}",
    )


main(check)
