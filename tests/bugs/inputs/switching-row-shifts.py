"""A new network is refused if a reference would come to mean another element.

Two unnamed cables have one impedance, and ratings of 2 and 4 MVA. The factory is behind the weak one, at bus 2.
A new export has the summer's ratings, 1.8 and 3.6 MVA, and numbers the two buses the other way round.
With `--control` it keeps their numbers.
"""

from harness import CONTROL, main, say
from harness.one_area import Site
from harness.plant import battery
from harness.yardstick import first_period

HEAD = """function mpc = t
mpc.version = '2';
mpc.baseMVA = 1;
mpc.gen = [1 0 0 999 -999 1 1 1 999 -999];
"""
BUS = "{} {} {} 0 0 0 1 1 0 20 1 1.1 0.9"


def network(loads, *branches):
    buses = "; ".join(BUS.format(n, 3 if n == 1 else 1, mw) for n, mw in enumerate(loads, 1))
    lines = "; ".join(
        f"{a} {b} {r} {2 * r} 0 {mva} 0 0 0 0 {on} -360 360" for a, b, r, mva, on in branches
    )
    return f"{HEAD}mpc.bus = [{buses}];\nmpc.branch = [{lines}];\n"


def twins(at_two, at_three):
    return network([0, 0, 0], (1, 2, 0.001, at_two, 1), (1, 3, 0.001, at_three, 1))


def check():
    # The harness's plant stands at bus 2, behind the cable of 2 MVA.
    prepare = lambda it: it.deliver("area", "network.m", twins(2, 4))
    x = Site([battery("x", 1.5, 4, 3)], {0: 3.0}, prepare=prepare)
    summer = twins(1.8, 3.6) if CONTROL else twins(3.6, 1.8)
    code, said = x.put("area", "network@500.m", summer, 20)
    say(code, said)
    rating = 1.8 if code == 200 else 2
    return first_period(x, lambda: x.loading() * 2 / rating)


main(check)
