"""A new network that renumbers the devices' buses is refused.

A MATPOWER area has a 6 MVA line to a town, and a 1 MVA spur to a 3 MW solar plant. The next export is the same
network, with the two buses' numbers traded. With `--control` it has the same numbers. `--named` adds `mpc.bus_name`.
"""

import sys

from harness import CONTROL, main, say
from harness.one_area import Site

SPUR, RATING = complex(0.004, 0.003), 1.0


def network(town, farm):
    buses = {1: "1 3 0 0", town: f"{town} 1 2 0.4", farm: f"{farm} 1 0 0"}
    names = {1: "Substation", town: "Town", farm: "Farm"}
    named = "mpc.bus_name = {" + "".join(f"'{names[n]}';" for n in (1, 2, 3)) + "};\n"
    return (
        "function mpc = t\nmpc.version = '2';\nmpc.baseMVA = 1;\nmpc.bus = [\n"
        + "".join(f"{buses[n]} 0 0 1 1 0 20 1 1.1 0.9;\n" for n in (1, 2, 3))
        + "];\nmpc.gen = [1 0 0 999 -999 1 1 1 999 -999];\nmpc.branch = [\n"
        + f"1 {town} 0.001 0.002 0 6 0 0 0 0 1 -360 360;\n"
        + f"1 {farm} {SPUR.real} {SPUR.imag} 0 {RATING} 0 0 0 0 1 -360 360;\n];\n"
        + named * ("--named" in sys.argv)
    )


def loading(given):
    voltage = 1 + 0j
    for _ in range(30):
        voltage = 1 + SPUR * (given / voltage).conjugate()
    return abs(given / voltage) / RATING


def prepare(x):
    x.deliver("area", "network.m", network(2, 3))
    x.deliver("area", "devices.csv", "id,bus,kind,p_mw,q_mvar\npv,3,solar,3,0.3\n")


def check():
    x = Site([], prepare=prepare)
    x.pass_gate(0)
    x.go_to(0, 1)
    say(
        f"at first the plant gives {x.orders(0)['pv'].real:.2f} MW, and the spur is at {loading(x.orders(0)['pv']):.0%}"
    )
    answer = x.put("area", "network.m", network(2, 3) if CONTROL else network(3, 2), 20)
    x.read_meter()
    x.wait_for_summary(must=False)
    verdict = x.verdict(x.gate(1))
    x.go_to(1, 1)
    given = x.orders(1).get("pv", 0j)
    return loading(given) < 1.001, (
        f"PUT answered {answer}; the next result is {verdict}; the plant is told {given.real:.2f} MW,"
        f" and its spur is at {loading(given):.0%}; alarm {x.status('area')['alarm']}, /health {x.health('area')[0]}"
    )


main(check)
