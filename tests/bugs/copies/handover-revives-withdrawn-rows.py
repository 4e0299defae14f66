"""docs/area.md: rows that new input makes wrong go within 3 s. docs/standby.md: after `handover`, the machine may be stopped.

The machines are 300 ms apart. The active one gets lists of outages, which take out eight batteries in turn, two at a time,
until the other has the area. The link between them then fails. The successor must not count on a battery that the old
copy had already taken out of its rows: it has that list, or it holds. A handover that refuses is safe.
With --stop there is no fault, and the old machine is stopped once `handover` has exited 0. That shows it about once in eight.
With --near the machines are 50 ms apart, and the lists half a second, so that handovers end.
With --control the lists end before the handover.
"""

import itertools
import signal
import sys
import threading
import time

from harness import CONTROL, Stuck, main, say, until
from harness.pair import Pair
from harness.plant import battery

STOP = "--stop" in sys.argv
NEAR = "--near" in sys.argv
DELAY_S, PAUSE_S = (0.05, 0.5) if NEAR else (0.3, 0.2)
TRIES, revisions = 10 if STOP else 6 if NEAR else 3, itertools.count(5000)
NAMES = [f"b{n}" for n in range(8)]


def check():
    x, moved, old, new = Pair([battery(it, 0.3, 2, 1.5) for it in NAMES], {0: 3.0}), 0, "a", "b"
    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    x.links.set([("a", "b"), ("b", "a")], delay=DELAY_S)
    is_standby = lambda who: (it := x.status(who))["waiting"] and "standby" not in it["warnings"]
    for _ in range(TRIES):
        is_over, last = threading.Event(), {}
        has_moved = lambda: x.plant.outputs and x.plant.followed == new

        def feed():
            for revision in revisions:
                before, out = NAMES[(revision - 1) % 8], NAMES[revision % 8]
                name = x.deliver(old, "outages.csv", f"id\n{before}\n{out}\n", revision)
                is_out = lambda: (rows := x.plant.told(0)) and out not in rows and not has_moved()
                if until(lambda: is_out() or has_moved(), 10, 0.01) and is_out():
                    last.update(out=out, name=name)  # Any next list has it too.
                if CONTROL or until(lambda: has_moved() or is_over.is_set(), PAUSE_S, 0.01):
                    return

        def cut():
            if until(lambda: has_moved() or is_over.is_set(), 60, 0.005) and has_moved():
                x.links.cut(["a"], ["b"])

        if not STOP:
            threading.Thread(target=cut, daemon=True).start()
        feeder = threading.Thread(target=feed, daemon=True)
        feeder.start()
        x.expect("the first list to count", lambda: last)
        time.sleep(4)
        code, _ = x.run("handover", old, "--patience", "25")
        is_over.set()
        if code == 0 and STOP:
            x.stop(old, how=signal.SIGTERM)
        feeder.join()
        if not has_moved():
            continue
        moved += 1
        x.plant.out = {last["out"]}
        is_safe = until(lambda: last["out"] not in x.plant.told(0), 15)
        line = (
            f"{old} had taken {last['out']} out for {last['name']} (its answer: {x.ack(old, last['name'], 0.1)[0]})."
            f" {new} tells {x.plant.told(0)}, and the line is at {x.loading():.0%};"
            f" its alarms and refusals: {x.complaints(new)}"
        )
        say(line)
        if not is_safe:
            return False, "15 s after the handover: " + line
        x.plant.out = set()
        x.links.heal(reset=True)
        x.links.set([("a", "b"), ("b", "a")], delay=DELAY_S)
        if STOP:
            x.boot(old)
        # A successor that holds for a list may give way as soon as it hears the copy that has it.
        x.expect("a standby", lambda: is_standby(old) or is_standby(new))
        time.sleep(2.5)
        if not x.status(new)["waiting"]:
            old, new = new, old
        x.wait_in_step(new)
    if NEAR and not moved:
        raise Stuck("no handover ended")
    return True, f"{moved} of {TRIES} handovers ended, and brought no rows back"


main(check)
