"""`tolerance_mva` is what dead bands leave open, and at most 1% of the plan besides. `check` refuses a larger one.

An area of 1 MW has one line regulator. Its summary is edited to say that it may miss each setpoint by 1,000 MVA.
`--control` has no regulator.
"""

from harness import CONTROL, main
from harness import stored_day as stored

NETWORK = """mpc.version = '2';
mpc.baseMVA = 1;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9; 3 1 0 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 Inf -Inf 1 1 1 Inf -Inf];
mpc.branch = [1 2 0.001 0.002 0 3 0 0 0 0 1 -360 360; 2 3 0.001 0.01 0 3 0 0 1 0 1 -360 360];
"""
DEVICES = "id,bus,kind,p_mw,q_mvar\nfactory,3,load,1,0.2\nroof,2,solar,0.5,0.3\n"
REGULATOR = (
    "regulators = [{ branch = 2, voltage_pu = [0.99, 1.01], ratio = [0.9, 1.1], step = 0.00625 }]\n"
)


def check():
    area, true = stored.area("area", DEVICES, "" if CONTROL else REGULATOR, NETWORK), []
    summary = stored.summarize(area)

    def widen(it):
        true.append(it["periods"][0].get("tolerance_mva", 0))
        it["periods"][0]["tolerance_mva"] = 1000

    stored.edit(summary, widen)
    passed = sum(code == 0 for code, _ in stored.checks(area, summary))
    return (
        not passed,
        f"the period needs a tolerance of {true[0]:.4f} MVA, and states 1000; {passed} of 2 checks pass it",
    )


main(check)
