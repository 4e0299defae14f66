"""R11: each message in the table under "Starting" in docs/registry.md is cured by the step beside it.

Its step for "the client has seen later members" is: "Those replicas were rolled back. Stop them, empty their `state`".
Replica 3 is down for a cycle. Power then fails everywhere, and replica 2 loses its disk. They start while the link
between 2 and 3 is still down. Nothing was rolled back, and the members never changed. The script does what the manual says.
`--control` leaves the link up.
"""

import time

from harness import CONTROL, main, say
from harness.study import Study


def check():
    c = Study(2, linked=True)
    c.submit_all(1)
    c.gate()
    c.caught_up()
    c.flexgate("status")
    c.stop(3)
    c.submit_all(2)
    c.gate()

    c.stop(1)
    c.wipe(2)
    if not CONTROL:
        c.links.cut([2], [3])
    c.start(1, 2, 3)
    time.sleep(8)

    lines = c.run("status")[1].splitlines()
    accused = [
        n
        for n in c.members
        for it in lines
        if c.address(n) in it and "the client has seen later members" in it
    ]
    for n in accused:
        say(f"emptying replica {n}, as the manual says")
        c.wipe(n)
        c.start(n)
    c.links.heal(reset=True)
    c.caught_up()

    lost = c.unreadable()
    if not lost and not accused:
        return True, "no sound replica was called rolled back, and nothing is lost"
    return False, (
        f"`status` called the sound replicas {accused} rolled back. After the manual's step, all three are healthy "
        f"with no override, cycle {c.cycle().number} is open again, and these versions and schedules are gone: {lost}"
    )


main(check)
