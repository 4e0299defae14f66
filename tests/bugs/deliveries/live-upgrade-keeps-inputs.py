"""Promises 8 and 9, while a live pair and both schedulers are upgraded from 0.5.0, one process at a time. No folder is emptied.

Battery y is out, and the schedulers' folders have different lists, of which the second's is in force. With `--missed`, x goes out in y's place
while the standby is down. With `--active-first` the copies go in the other order. With `--control` all run this release throughout.
"""

import signal
import sys
import threading
import time

from harness import CONTROL, FLEXGATE, calls, main, pair, processes
from harness.cut_lists import Y_OUT, next_period, running_pair
from harness.last_release import last_release
from harness.two_lines import NO_OUTAGES


class Aged(pair.Pair):
    def launch(self, who):
        super().launch(who, **({} if who in pair.BOTH else {"program": (processes.FLEXGATE,)}))


def check():
    processes.FLEXGATE = pair.FLEXGATE = FLEXGATE if CONTROL else last_release("0.5")
    x, breaches = running_pair(Aged), set()
    head = 'folder = "input"\nstate = "state"\nthreads = 1\n[clock]\n'
    x.configure("scheduler-2", head, "scheduler:s2")
    (x.folder("scheduler-2") / "input").mkdir(exist_ok=True)
    x.start("scheduler-2")
    for who, year in ("scheduler", 2090), ("scheduler-2", 2091):
        time.sleep(3)
        x.deliver(who, "outages.csv", NO_OUTAGES + f"branch,1,{year}-01-01T00:00:00Z,\n")

    def take_out(out, text):
        x.deliver("area", "outages.csv", text)
        x.expect("the outage", lambda: x.plant.told(0) and not out & set(x.plant.told(0)))
        x.plant.out = out

    def watch():
        while True:
            out = x.plant.out
            breaches.update(out & set(x.plant.told(0)) & x.plant.out)
            time.sleep(0.05)

    def version():
        return x.ask("ReadInputs", calls.ReadInputsRequest()).version

    take_out({"y", "z"}, Y_OUT)
    threading.Thread(target=watch, daemon=True).start()
    x.expect("both lists", lambda: version() == 3)
    for who in [*x.members, "scheduler-2", "scheduler"]:
        x.stop(who, how=signal.SIGTERM)
        processes.FLEXGATE = pair.FLEXGATE = FLEXGATE
        x.start(who)
        time.sleep(4)
    for who in "ab" if "--active-first" in sys.argv else "ba":
        x.fail(who)
        if who == x.plant.followed:
            x.wait_followed("b" if who == "a" else "a")
        elif "--missed" in sys.argv:
            x.plant.out = {"z"}
            take_out({"x", "z"}, "id\nx\nz\n")
        time.sleep(3)
        x.boot(who)
        time.sleep(8)
        x.read()
        x.expect("outputs", lambda: x.plant.told(0))
    holds, line = next_period(x)
    alarms = [it for it in x.ping(1).scheduler_alarms if ".csv" in it or "transmission.m" in it]
    return holds and bool(x.plant.told(1)) and not (breaches or alarms) and version() == 3, (
        f"used while out: {sorted(breaches)}; the inputs are at version {version()}, with alarms {alarms}; {line}"
    )


main(check)
