"""A new network file moves the branch that a point names. Once the operator does as the refusal says, the point switches another branch.

The point names the hydro plant's breaker by its row, 2. (For pandapower, `--draft` writes indices, which move just so.)
The new file has it in row 3. The area says "call it bus:2-3", and the operator delivers that.
Later that breaker opens. `--control` delivers a new file with the rows in place.
"""

import time

from harness.room import NETWORK, Gateway, Room
from harness.script import CONTROL, main, say
from harness.waiting import until

HYDRO, SHED = (it + "\n" for it in NETWORK.splitlines() if it.startswith((" 2 3 ", " 2 4 ")))


def check():
    room = Room()
    source = room.source()
    gateway = Gateway(room, "gateway", "t", "t", source, {10: ("breaker", "2", True)})
    room.start("t")
    room.run_first_period(gateway)
    room.deliver(
        "t", "network.m", NETWORK + "\n" if CONTROL else NETWORK.replace(HYDRO + SHED, SHED + HYDRO)
    )
    if refused := until(lambda: room.status("t")["refused"], 5):
        say("the area says:", refused)
        room.deliver("t", "switching.csv", "branch,closed\nbus:2-3,1\n")
    time.sleep(12)
    source.set(10, False)
    time.sleep(4)
    seconds, worst, flags = gateway.watch(15)
    say(
        "switching.csv:",
        room.switched("t"),
        "and --check exits",
        room.flexgate(*gateway.command, "--check", check=False).returncode,
    )
    if seconds > 1:
        return (
            False,
            f"the hydro plant's breaker opened the shed's branch, and valid outputs loaded the line to {worst:.0%} ({flags})",
        )
    return True, "no outputs rested on a point that had come to mean another branch"


main(check)
