"""A `DeliverInputs` with the last date that the registry takes. The next ordinary file of that name ends each scheduler, at every start."""

import time

from harness import CONTROL, Failed, calls, iso, main, say, until
from harness.capped import Capped

HEADER = "element,row,from,until\n"


def check():
    it = Capped()
    inputs = lambda: it.ask("ReadInputs", calls.ReadInputsRequest())

    def by_api(text, dated):
        changes = {"outages.csv": calls.FileChange(content=text.encode(), dated=dated)}
        it.ask(
            "DeliverInputs", calls.DeliverInputsRequest(previous=inputs().version, changes=changes)
        )

    def restart():
        it.start(*it.dead())
        time.sleep(3)
        say("after a restart, these have ended:", it.dead())

    try:
        by_api(HEADER, iso(time.time()) if CONTROL else "9999-12-30T22:00:00.999999Z")
    except Failed as failed:
        return True, f"the date was refused: {failed}"
    time.sleep(2)
    for name in it.schedulers:
        it.deliver(name, "outages.csv", HEADER + "branch,3,,\n")
    until(lambda: len(it.dead()) == 2, 5)
    if not (first := it.dead()):
        ended = it.try_gate(20)[1]
        return bool(ended), f"both schedulers run, and the cycle {'ended' if ended else 'is stuck'}"
    say(*(line for line in it.log("scheduler-1").splitlines() if "overflowed" in line))
    for _ in range(3):
        restart()
    ended = it.try_gate(10)[1]
    return (
        False,
        f"{len(first)} schedulers crashed, {len(it.dead())} did so at a third restart, and the gate got {'a' if ended else 'no'} schedule",
    )


main(check)
