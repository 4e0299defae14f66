"""0.4.0 imports and runs a standard 40 MVA transformer, whose controller holds 0.99 to 1.01 pu, lightly loaded.

After the upgrade its files stay in force. But a network with one more short cable, and a derated one, is refused.
With --wipe the area loses `state` instead, and never has a summary again. The control's band is 0.985 to 1.015 pu.
"""

import signal
import subprocess
import sys
import time

from harness import CONTROL, TOP, main, one_area, until
from harness.last_release import last_release
from harness.plant import battery
from harness.replay import pp
from pandapower.control import DiscreteTapControl


def old(*words):
    return subprocess.run([last_release(), *words], cwd=TOP, check=True)


def network(is_later=False):
    net = pp.create_empty_network()
    pp.create_buses(net, 3, [110, 20, 20], min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_ext_grid(net, 0)
    pp.create_transformer(net, 0, 1, "40 MVA 110/20 kV")
    DiscreteTapControl(net, 0, *((0.985, 1.015) if CONTROL else (0.99, 1.01)))
    cable = "NA2XS2Y 1x95 RM/25 12/20 kV"
    pp.create_line(net, 1, 2, 3, cable, df=0.3 if is_later else 1)
    pp.create_load(net, 2, 0.001)
    if is_later:
        pp.create_line(net, 2, pp.create_bus(net, 20, min_vm_pu=0.9, max_vm_pu=1.1), 1, cable)
    return pp.to_json(net)


def prepare(x):
    (TOP / "network.json").write_text(network())
    old(
        "import",
        "network.json",
        "--out=imported",
        "--id=t",
        "--operator=op",
        "--start=2027-06-01T10:00:00Z",
    )
    (x.folder("area") / "input/network.m").unlink()
    x.deliver("area", "network.json", network())
    error = "forecast_error = { load = 0.02, solar = 0.05 }\n"
    x.deliver("area", "area.toml", (TOP / "imported/area.toml").read_text() + error)
    command, launch = x.flexgate, x.launch
    x.flexgate = lambda *it, **more: old(*it) if "apply" in it else command(*it, **more)
    x.launch = lambda who: launch(who, (last_release(),)) if who == "area" else launch(who)


def check():
    x = one_area.Site([battery("a", 2, 4, 3)], prepare=prepare)
    x.stop("area", how=signal.SIGTERM)
    del x.launch
    x.start("area")
    time.sleep(3)
    x.wait_for_summary()
    if "--wipe" not in sys.argv:
        answer = x.put("area", "network.json", network(is_later=True), 20)
        return answer[0] == 200, f"PUT answered {answer}"
    x.wipe("area")
    x.start("area")
    time.sleep(12)
    x.read()
    has = until(lambda: x.has_summary("t") and not x.status("area")["uncertified"], 20)
    return has, f"summary: {has}; uncertified: {x.status('area')['uncertified']}"


main(check)
