"""A transmission branch from a bus to itself, with 50 Mvar of charging. In the control that is the bus's own shunt."""

from lib import CONTROL, GRID, Exchange, NoVerdict, main, small_area

# PYPOWER 5.1.21's runopf gives the generators this much Q in all, either way.
MVAR = 38.8


def check(folder, cleanup):
    exchange = Exchange(folder, cleanup, small_area(folder))
    change = (
        "mpc.bus(3, 6) = 50;"
        if CONTROL
        else "mpc.branch(5, :) = [3 3 0.01 0.1 0.5 250 0 0 0 0 1 -360 360];"
    )
    status, said = exchange.put("scheduler", "transmission.m", GRID + change + "\n")
    if status != 200 and "branch" in said and not CONTROL:
        return [], "it is refused by name"
    if status != 200 or not (schedule := exchange.gate()):
        raise NoVerdict(f"there was no schedule: {said}")
    given = sum(it["q_mvar"][0] for it in schedule["generators"])
    fault = f"the generators are to give {given:.1f} Mvar, where the grid takes {MVAR}"
    return [fault] if abs(given - MVAR) > 1 else [], "the branch's charging counts"


main(check)
