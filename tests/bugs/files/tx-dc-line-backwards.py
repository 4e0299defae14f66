"""A DC line of -100 to 100 MW that runs from its `to` end. In the control it is entered the way that it runs."""

from lib import CONTROL, GRID, Exchange, NoVerdict, main, small_area


def check(folder, cleanup):
    exchange, faults = Exchange(folder, cleanup, small_area(folder)), []
    for fixed, share in [(3, 0), (0, 0.05)]:
        line = "1 4 1 0 0 0 0 1 1 0 100" if CONTROL else "4 1 1 0 0 0 0 1 1 -100 100"
        status, said = exchange.put(
            "scheduler",
            "transmission.m",
            GRID + f"mpc.dcline = [{line} 0 0 0 0 {fixed} {share}];\n",
        )
        if status != 200:
            if CONTROL or "dc" not in said.lower():
                raise NoVerdict(said)
            continue
        if not (schedule := exchange.gate()):
            raise NoVerdict("there was no schedule")
        ends = [schedule["dc_lines"][0][it][0] for it in ("p_from_mw", "p_to_mw")]
        if max(ends) > 100.01:
            faults.append(f"with LOSS0 = {fixed} it is to take {max(ends):.1f} MW, over its 100")
        if sum(ends) < -0.01:
            faults.append(
                f"with LOSS1 = {share} it takes {max(ends):.1f} MW and gives {-min(ends):.1f}"
            )
    return faults, "the line keeps its limit, and makes no power"


main(check)
