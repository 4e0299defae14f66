"""`audit --proof` fails unless the set is safe for the area's files.

An exchange is formed today, on this release. One operator makes its summary with $OLD_FLEXGATE, which passes over a
line's `rateB` beside a `rateA` of 0. Its outputs load that line to 300%. With `--control` it runs this release.
"""

import os

from harness import CONTROL, FLEXGATE, Stuck, cases, main
from harness.one_area import Site
from harness.plant import flow


class Mixed(Site):
    def launch(self, who):
        super().launch(
            who,
            (
                os.path.abspath(os.environ["OLD_FLEXGATE"])
                if who == "area" and not CONTROL
                else FLEXGATE,
            ),
        )

    def wait_for_summary(self, must=False):
        return super().wait_for_summary(must)


def prepare(x):
    x.deliver("area", "network.m", cases.ONE_LINE.replace("0.002 0 2 0 0", "0.002 0 0 2 2"))
    x.deliver(
        "area", "devices.csv", "id,bus,kind,p_mw,q_mvar\nfactory,2,load,1,0\npv,2,solar,7,0.3\n"
    )


def check():
    if "OLD_FLEXGATE" not in os.environ:
        raise Stuck("set OLD_FLEXGATE to the program of 59979ae")
    x = Mixed([], prepare=prepare)
    cycle = x.gate(0)
    verdict = x.verdict(cycle)
    if not x.on_summary(cycle):
        return True, "the exchange doesn't use that summary"
    loading = flow(1 - x.orders(0)["pv"])[1]
    proof = x.folder("area") / f"archive/cycle-{cycle}.proof"
    x.expect("the proof", proof.exists)
    code, said = x.run("audit", x.ended(cycle).schedule.id, "--proof", proof)
    return bool(code) or loading < 1.001, (
        f"the result is {verdict}, and the line is at {loading:.0%}; the audit exits {code}, with {said.count('warning')} warnings"
    )


main(check)
