"""A day whose load is under its generators' least output takes at most twenty times the CPU of an ordinary one.

Both have the same contingencies. With `--control` the second day is an ordinary one too.
"""

from harness import CONTROL, Stuck, iso, main, unix, until
from harness.capped import Capped, lattice

NAME = "scheduler-1"
SIDE, MOST_MULTIPLE = 23, 20


def check():
    case, branches = lattice(SIDE, 150)
    it = Capped(periods=8, schedulers=1, case=case.replace(" 1 250 0", " 1 250 70"), threads=1)
    start = unix(it.cycle().start)
    outages = "".join(f"c{row},branch,{row}\n" for row in range(1, branches, 8))

    def give(file, text):
        if (reply := it.put(NAME, file, text, 30))[0] != 200:
            raise Stuck(f"{file} got {reply}")

    def cpu_s(load, most_s):
        """From the forecast to the schedule, or until it is too much."""
        before = it.cpu_s(NAME)
        rows = "".join(f"{iso(start + 900 * n)},{load}\n" for n in range(20))
        give("profiles.csv", "time,load\n" + rows)
        cycle = it.close()
        if not until(lambda: it.ended(cycle) or it.cpu_s(NAME) - before > most_s, 200):
            raise Stuck(f"cycle {cycle} has not ended")
        return it.cpu_s(NAME) - before

    give("contingencies.csv", "contingency,element,row\n" + outages)
    ordinary = cpu_s(1, 200)
    light = cpu_s(0.95 if CONTROL else 0.55, MOST_MULTIPLE * ordinary)
    return light <= MOST_MULTIPLE * ordinary, (
        f"an ordinary day took {ordinary:.1f} s of CPU, and the next at least {light:.1f}"
    )


main(check)
