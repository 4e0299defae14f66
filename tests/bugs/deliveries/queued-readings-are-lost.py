"""For each store the latest reading stands, whichever file has it.

Each of five stores has its own `charge.csv`, and all are renamed in at once. Every store is now empty, so none may be told to
give power. With `--control` the files are 50 ms apart.
With `--paused` or `--stopped` the area is so meanwhile, except in the control.
With `--charger`, a stopped area gets a file that reads a charger at the end of its leeway, and then one with every battery.
No schedule may put the charger further behind. In its control the second file has the charger's row too.
"""

import signal
import sys
import time

from harness import CONTROL, iso, main, until
from harness.formats import charge_text
from harness.one_area import Site
from harness.plant import battery

PAUSED, STOPPED = (it in sys.argv and not CONTROL for it in ("--paused", "--stopped"))


def check():
    names = "abcde"
    x = Site([battery(it, 1, 4, 3) for it in [*names, "spare"]], {0: 2.8})
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    time.sleep(2)
    folder = x.folder("area") / "input"
    if PAUSED:
        x.send("area", signal.SIGSTOP)
    if STOPPED:
        x.stop("area", how=signal.SIGTERM)
    for name in names:
        x.plant.energy[name] = 0
        (folder / f".{name}").write_text(charge_text(iso(round(x.now(), 3)), {name: "0"}))
    time.sleep(0.2)
    for revision, name in enumerate(names, 900):
        (folder / f".{name}").rename(folder / f"charge@{revision}.csv")
        (folder / f"charge@{revision}.csv.ready").touch()
        if CONTROL:
            time.sleep(0.05)
    if STOPPED:
        x.start("area")
    x.send("area", signal.SIGCONT)
    time.sleep(6)
    is_safe = lambda: x.loading() < 1.001
    until(is_safe, 20 * STOPPED)
    status = x.status("area")
    return is_safe(), (
        f"it tells {x.table('now.csv')}, the line is at {x.loading():.0%}; alarm {status['alarm']}"
        f"; warnings {list(status['warnings'])}"
    )


def check_charger():
    cars = dict(id="cars", kind="charger", p_mw=1, e_mwh=0.25, soc=0, profile="half")
    # The line carries 2 MW, so the vehicles would have to wait.
    x = Site([cars, battery("a", 0.01, 1, 0.5)], {0: 1.9})
    time.sleep(2)
    x.stop("area", how=signal.SIGTERM)
    spent = {"cars": -0.25}
    for held in spent, {"a": 0.5} | (spent if CONTROL else {}):
        x.deliver("area", "charge.csv", charge_text(iso(round(x.now(), 3)), held))
        time.sleep(0.5)
    x.start("area")
    x.expect("its start", lambda: x.view("t").status.incarnation > 1)
    time.sleep(3)
    x.wait_for_summary(must=False)
    verdict = x.verdict(x.gate(0))
    behind = 0.25 + (0.5 + x.orders(0).get("cars", -0.5).real) / 4
    status = x.status("area")
    return behind < 0.251, (
        f"{verdict}; the charger ends {behind:.3f} MWh behind, of 0.25; alarm {status['alarm']}"
        f"; warnings {list(status['warnings'])}"
    )


main(check_charger if "--charger" in sys.argv else check)
