"""An area whose `p_mw` and `q_mvar` may break a limit has the alarm `unsafe_band`, and yet passes `/health`.

Its bus has narrower limits than the band, so its plant must follow the voltage. In the control the limits are wide.
"""

import time

from harness import CONTROL, cases, main
from harness.one_area import Site


def prepare(x):
    limits = "1.1 0.9" if CONTROL else "1.005 0.995"
    case = cases.ONE_LINE.replace("1.1 0.9;\n]", f"{limits};\n]").replace(
        "0.001 0.002 0 2", "0.001 0.02 0 4"
    )
    x.deliver("area", "network.m", case)
    devices = "id,bus,kind,p_mw,q_mvar,s_mva,profile\nfactory,2,load,1,0,,factory\n"
    devices += "roof,2,solar,1,1,1.5,half\nfield,1,solar,1,1,1.5,half\n"
    x.deliver("area", "devices.csv", devices)


def check():
    x = Site({}, prepare=prepare)
    x.pass_gate(0)
    time.sleep(5)
    alarms, (code, text) = dict(x.view("t").status.alarms), x.health("area")
    assert CONTROL or "unsafe_band" in alarms, alarms
    return code == (
        503 if alarms else 200
    ), f"/health is {code} {text!r}, and the area's alarms are {alarms}"


main(check)
