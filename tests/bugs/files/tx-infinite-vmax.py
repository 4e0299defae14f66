"""A transmission case with Vmax = Inf at one load bus. In the control it is 1e9."""

from lib import CONTROL, GRID, Exchange, NoVerdict, main, small_area


def check(folder, cleanup):
    exchange = Exchange(folder, cleanup, small_area(folder))
    if not exchange.gate():
        raise NoVerdict("the plain case got no schedule")
    status, _ = exchange.put(
        "scheduler", "transmission.m", GRID + f"mpc.bus(3, 12) = {'1e9' if CONTROL else 'Inf'};\n"
    )
    fault = f"the case got {status}, and then the gate had no schedule in 15 s"
    return [] if exchange.gate() else [
        fault
    ], f"the case got {status}, and the next gate a schedule"


main(check)
