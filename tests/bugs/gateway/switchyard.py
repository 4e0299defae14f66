"""Two gateways, files, invalid points, dead links and restarts, against one true switchyard.

After each seeded step has settled, both masters have valid outputs that fit the true network.
`--control` only moves the breakers.
"""

import random
import time

from harness.iec104 import INVALID
from harness.room import Gateway, Room
from harness.script import CONTROL, main, say
from harness.waiting import until

SEED, STEPS = 1, 24
# The hydro plant's line has a breaker at each end. They name it differently.
BREAKERS = {10: ("breaker", "bus:2-3", True), 11: ("breaker", "bus:3-2", True)}
# An area may take 3 s to replace its outputs.
SETTLING_S = 4
# The hydro plant gives ten times this.
TOLERANCE_MW = 0.1


def check():
    room = Room()
    room.add_standby("t", "spare")
    source, chance = room.source(), random.Random(SEED)
    room.start("t")
    gateways = [Gateway(room, "gateway-a", "t", "t", source, BREAKERS)]
    room.wait_for_summaries()
    room.start("spare")
    gateways.append(Gateway(room, "gateway-b", "spare", "t", source, BREAKERS))
    room.run_first_period(*gateways)
    closed = dict.fromkeys(BREAKERS, True)

    def move(address):
        closed[address] = not closed[address]
        source.set(address, closed[address])

    def spoil(address):
        source.set(address, closed[address], INVALID)

    def deliver(address):
        room.deliver("t", "switching.csv", f"branch,closed\nbus:2-4,{address % 2}\n")

    def cut_or_mend(_):
        door = gateways[1].door
        (source.mend if door in source.shut else source.cut)(door)

    def restart_gateway(address):
        room.stop(gateways[address % 2].name)
        room.start(gateways[address % 2].name)

    def restart_area(address):
        room.stop(("t", "spare")[address % 2])
        room.start(("t", "spare")[address % 2])

    def errors():
        """For each master, how far its outputs would take the exchange from its setpoint."""
        told = [(it.given(), it.shown("setpoint_p")) for it in gateways]
        if any(None in it for it in told):
            return None
        return [abs(2.5 - all(closed.values()) - given.real - setpoint) for given, setpoint in told]

    faults = [] if CONTROL else [spoil, spoil, deliver, cut_or_mend, restart_gateway, restart_area]
    for step in range(STEPS):
        action, address = chance.choice([move] * 3 + faults), chance.choice(list(BREAKERS))
        action(address)
        time.sleep(SETTLING_S)
        found = until(errors, 60)
        say(step, action.__name__, address, closed, found)
        if not found or max(found) > TOLERANCE_MW:
            return False, f"after step {step}, the outputs were off by {found} MW"
    return True, f"the outputs fitted the switchyard after each of {STEPS} steps"


main(check)
