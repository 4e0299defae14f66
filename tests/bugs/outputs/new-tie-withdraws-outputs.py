"""A tie can't be added between two running areas without both losing their outputs, in either order of the steps.

The tie's branches already stand as `add-tie` says, so nothing changes in either network.
The other party takes 10 s to do its step. In the control, the areas only restart.
"""

import time

from harness import CONTROL, TOP, Cluster, main, rows, say


def attempt(x, tie, order):
    """The seconds for which each area had no outputs."""
    ends = {it["closed"]: it for it in rows(x.fleet / "ties.csv") if it["tie"] == tie}
    areas = [ends[it]["area"] for it in "10"]

    def configure():
        x.stop(*areas)
        for end in [] if CONTROL else ends.values():
            file = TOP / end["area"] / "config.toml"
            file.write_text(
                f'ties = [{{ tie = "{tie}", branch = {end["branch"]} }}]\n' + file.read_text()
            )
        x.start(*areas)

    def add():
        if not CONTROL:
            x.flexgate("admin", "add-tie", tie, "--feeder", areas[0], "--neighbour", areas[1])

    without, causes = dict.fromkeys(areas, 0), set()
    for step in [configure, add][::order]:
        step()
        for _ in range(10):
            time.sleep(1)
            for area in areas:
                without[area] += not x.now_rows(area)
                causes |= set(x.view(area).status.alarms.values())
    say(
        line
        := f"{'config' if order == 1 else 'add-tie'} first: seconds with no outputs {without}, {sorted(causes)}"
    )
    return max(without.values()) < 5, line


def check():
    x = Cluster(areas=6, with_ties=False)
    x.go_live()
    cycle = x.gate()
    x.expect("outputs", lambda: all(x.result(it, cycle) and x.now_rows(it) for it in x.areas))
    one, other = attempt(x, "t001", 1), attempt(x, rows(x.fleet / "ties.csv")[-1]["tie"], -1)
    return one[0] or other[0], f"{one[1]}; {other[1]}"


main(check)
