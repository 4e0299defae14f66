"""A list must be read as it was meant, or refused with the cause. Only its header alone empties it.

`curl -d @FILE` takes the line ends out of a file. If the list's last column is a label, all its rows become
further labels in the header. The battery `near` is out of service, and `outages.csv` says so.
With `--scheduler` the list is a scheduler's `outages.csv`, which takes one of two lines out.
With `--control` the same file goes by `curl -T`. A refused file is sent again in that way.
"""

import sys

from harness import CONTROL, main, say
from harness.one_area import Site
from harness.plant import battery
from harness.secure_exchange import NAME, Exchange, series
from harness.yardstick import curl, first_period

TWO_LINES = """function mpc = grid
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 220 1 1.06 0.95; 2 2 150 10 0 0 1 1 0 220 1 1.06 0.95];
mpc.gen = [1 0 0 100 -100 1.02 100 1 300 0; 2 0 0 100 -100 1.02 100 1 100 0];
mpc.branch = [1 2 0.002 0.02 0 100 0 0 0 0 1 -360 360; 1 2 0.002 0.02 0 100 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 2 20 0; 2 0 0 2 90 0];
"""


def send(x, who, text):
    how = ["-T", "{}"] if CONTROL else ["-X", "PUT", "-d", "@{}"]
    code, said = curl(x, who, "outages@500.csv", text, *how)
    say("curl", *how, "->", code, said)
    if code not in (200, 202):
        say("curl -T ->", *curl(x, who, "outages@501.csv", text, "-T", "{}"))


def at_area():
    x = Site([battery("near", 1.2, 4, 3), battery("far", 1.2, 4, 3)], {0: 3.0})
    send(x, "area", "id,reason\nnear,inverter fault\n")
    with x.plant.lock:
        x.plant.energy["near"] = 0  # It gives nothing, though its gauge still reads 3 MWh.
    x.read_charge = lambda: None
    return first_period(x)


def at_scheduler():
    x = Exchange(periods=4, replicas=1)
    x.begin({"transmission.m": TWO_LINES, "profiles.csv": x.profiles(load=[1] * 8)})
    send(x, NAME, f"element,row,from,until,reason\nbranch,2,{x.at(0)},{x.at(8)},tower work\n")
    sent = series(x.schedule(), "generators", "p_mw")[0][0]
    line = f"the schedule sends {sent:.0f} MW over the one line of 100 MVA that is in service"
    return sent < 101, f"{line}; /health {x.health(NAME)[0]}"


main(at_scheduler if "--scheduler" in sys.argv else at_area)
