"""A cycle whose gate closed on whole inputs gets a schedule, whatever is delivered after the gate (docs/promises.md, 8).

The next cycle's 96 periods come just after the gate. The schedulers are paused meanwhile, only so that the delivery
wins the race. `--early` sends them just before the gate, `--short` sends only four hours, and `--control` keeps the
closed cycle's first row.
"""

import signal
import subprocess
import sys
import time

from harness import CONTROL, FLEXGATE, Stuck, calls, iso, main, rows, say, unix, until
from harness.capped import Capped, lattice

NAME, DEADLINE_S = "scheduler-1", 30


def check():
    clock = f"[clock]\npublish_within_s = {DEADLINE_S}\n"
    x = Capped(periods=96, case=lattice(4, 200)[0], clock=clock, threads=1)
    start = unix(x.cycle().start)

    def forecast(periods, base):
        return "time,load\n" + "".join(
            f"{iso(start + 900 * n)},{base + n / 500}\n" for n in periods
        )

    def put(name, text):
        if x.put(NAME, name, text, 30)[0] != 200:
            raise Stuck(f"{name} was refused")

    put("profiles.csv", forecast(range(96), 0.8))
    put("contingencies.csv", "contingency,element,row\nline,branch,3\n")
    x.submit(x.hands[0])
    later = range(97) if CONTROL else range(1, 17 if "--short" in sys.argv else 97)
    if "--early" in sys.argv:
        put("profiles.csv", forecast(later, 0.7))
        x.close()
    else:
        for name in x.schedulers:
            x.running[name].send_signal(signal.SIGSTOP)
        x.close()
        change = calls.FileChange(content=forecast(later, 0.7).encode(), dated=iso(time.time()))
        previous = x.ask("ReadInputs", calls.ReadInputsRequest()).version
        request = calls.DeliverInputsRequest(previous=previous, changes={"profiles.csv": change})
        x.ask("DeliverInputs", request)
        for name in x.schedulers:
            x.running[name].send_signal(signal.SIGCONT)
    if not (ended := until(lambda: x.ended(1), DEADLINE_S + 30, 0.2)):
        raise Stuck("the cycle never ended")
    say(*[it for it in x.log(NAME).splitlines() if "can't publish" in it][:1])
    if not ended.HasField("schedule"):
        return False, "the cycle was skipped for every area"
    folder = x.folder(NAME)
    if not until((folder / "outputs/reactive.csv").exists, 40):
        return False, "the schedule has no reactive study"
    study = [FLEXGATE, "study", folder / "study"]
    subprocess.run([*study, "--save", "--config", folder / "config.toml"], check=True)
    subprocess.run(study, check=True)
    used = [float(it["load"]) for it in rows(folder / "study/inputs/profiles.csv")][:96]
    is_newest = used == [(0.7 if n in later else 0.8) + n / 500 for n in range(96)]
    gap = abs(generated(folder / "outputs") / generated(folder / "study/before") - 1)
    return (
        is_newest and gap < 1e-4,
        f"each row is the newest: {is_newest}; the study is {gap:.1e} off",
    )


def generated(folder):
    return sum(float(it["p_mw"]) for it in rows(folder / "generators.csv"))


main(check)
