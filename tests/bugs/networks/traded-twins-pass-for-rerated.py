"""A case that gives a listed bus another number is refused (docs/networks.md, docs/scheduler.md).

Two stations have three like circuits each, rated 60, 61, 62 and 40, 41, 42 MVA. The next export swaps their numbers.
One circuit is uprated, and their similar loads have drifted. In `--control` no circuit is uprated.
"""

from harness import CONTROL, main
from harness.grids import Exchange, branch, bus, case, generator


def grid(strong, weak, loads, last):
    buses = sorted([bus(1, kind=3), bus(strong, loads[0]), bus(weak, loads[1]), bus(4, 10)])
    branches = [branch(1, strong, x, mva) for x, mva in ((0.05, 60), (0.06, 61), (0.07, 62))]
    branches += [branch(1, weak, x, mva) for x, mva in ((0.05, 40), (0.06, 41), (0.07, last))]
    return case(buses, [generator(1, 300, 100)], [*branches, branch(1, 4, 0.01, 400)], [20])


def check():
    x = Exchange()
    x.begin({"transmission.m": grid(2, 3, (50, 51), 42), "interfaces.csv": "area,bus\na001,2\n"})
    answer = x.put("scheduler", "transmission.m", grid(3, 2, (53, 52), 42 if CONTROL else 45), 30)
    return answer[0] == 422, f"a001's bus 2 is now the weak station, and PUT answers {answer}"


main(check)
