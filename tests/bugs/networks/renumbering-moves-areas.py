"""A new transmission case must not move an area to other equipment unseen.

An area draws 100 MW at Town, behind a line of 60 MVA, where a dear generator makes up the rest. The next case is the same
grid, with the numbers of Town and Port traded, as `mpc.bus_name` shows. With `--control` it has the same numbers.
"""

from harness import CONTROL, main, say
from harness.grids import Exchange, branch, bus, case, generator
from harness.hand import enrol


def grid(town, port):
    buses = sorted([bus(1, kind=3), bus(town, kind=2), bus(port, 10, 2)])
    lines = [branch(1, town, 0.03, 60), branch(1, port, 0.01, 400)]
    names = "".join(
        f"'{name}';" for _, name in sorted([(1, "North"), (town, "Town"), (port, "Port")])
    )
    return (
        case(buses, [generator(1, 500, 300), generator(town, 100, 50)], lines, [20, 80])
        + f"mpc.bus_name = {{{names}}};\n"
    )


def loading(files):
    """Town's line carries at least what its generator doesn't give."""
    return (100 - files["generators"][1]["p_mw"][0]) / 60


def check():
    x = Exchange()
    enrol(x, "a001", 100, 0, 200)
    x.begin({"transmission.m": grid(2, 3), "interfaces.csv": "area,bus\na001,2\n"})
    say(f"at first, Town's line is at {loading(x.schedule()):.0%}")
    answer = x.put("scheduler", "transmission.m", grid(2, 3) if CONTROL else grid(3, 2), 20)
    files = x.schedule()
    return loading(files) < 1.001, (
        f"PUT answered {answer}; Town's line is now at {loading(files):.0%}; the schedule's alarms are {files['alarms']},"
        f" and the scheduler's {list(x.ping(1).scheduler_alarms)}"
    )


main(check)
