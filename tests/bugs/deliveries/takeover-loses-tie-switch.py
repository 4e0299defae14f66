"""The active machine fails. In the seconds before the takeover, two sections are switched to this area, 3 s apart.
Each switch is sent to the standby as it happens.

The successor must pass both on, as a single copy does. `--control` sends the same two while the active copy still runs.
"""

import time

from harness import CONTROL, iso, main
from harness.hand import enrol
from harness.pair import Pair
from harness.plant import battery

SECTION_MW = {"t1": 0.6, "t2": 0.1}


class Tied(Pair):
    APPLY = ["--base", "1,0", *(f"--section={tie}={mw},0" for tie, mw in SECTION_MW.items())]
    # The sections' branches are so short that the plant may count their loads at bus 2.
    NETWORK = """function mpc = t
mpc.version = '2';
mpc.baseMVA = 1;
mpc.bus = [
 1 3 0 0 0 0 1 1 0 20 1 1.1 0.9;
 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9;
 3 1 0.6 0 0 0 1 1 0 20 1 1.1 0.9;
 4 1 0.1 0 0 0 1 1 0 20 1 1.1 0.9;
];
mpc.gen = [ 1 0 0 999 -999 1 1 1 999 -999; ];
mpc.branch = [
 1 2 0.001 0.002 0 2 0 0 0 0 1 -360 360;
 2 3 0.0001 0.0002 0 2 0 0 0 0 0 -360 360;
 2 4 0.0001 0.0002 0 2 0 0 0 0 0 -360 360;
];
"""

    def enrolled(self):
        enrol(self, "n", 0.7, 0, most=20)
        self.deliver("scheduler", "interfaces.csv", "area,bus\nt,2\nn,2\n")
        for tie in SECTION_MW:
            self.flexgate("admin", "add-tie", tie, "--feeder", "n", "--neighbour", "t")

    def feeders(self):
        return {name: it.feeder for name, it in sorted(self.view("t").ties.items())}

    def switch(self, tie):
        self.plant.load = {n: self.plant.load.get(n, 1.0) + SECTION_MW[tie] for n in range(4)}
        text = f"time,tie,feeder\n{iso(round(self.now(), 3))},{tie},t\n"
        self.put_all("ties.csv", text)


def check():
    ties = 'ties = [{ tie = "t1", branch = 2 }, { tie = "t2", branch = 3 }]'
    x = Tied([battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)], {0: 2.5, 1: 2.5}, ties)
    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    time.sleep(2)
    x.show("at first")
    if not CONTROL:
        x.fail("a")
    x.switch("t1")
    time.sleep(3)
    x.switch("t2")
    if CONTROL:
        time.sleep(4)
        x.fail("a")
    x.wait_followed("b")
    time.sleep(5)
    x.read()
    x.wait_for_summary(must=False)
    verdict = x.verdict(x.gate(1))
    x.go_to(1, 1)
    holds, line = x.serves("b", 1, 2)
    return (
        holds and set(x.feeders().values()) == {"t"},
        f"the registry's feeders are {x.feeders()}, and t feeds both; the next schedule {verdict}; {line}",
    )


if __name__ == "__main__":
    main(check)
