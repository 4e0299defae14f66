"""The scheduler's outages.csv says Branch. In the control it says branch."""

from lib import CONTROL, Exchange, NoVerdict, main, small_area


def check(folder, cleanup):
    exchange = Exchange(folder, cleanup, small_area(folder))
    outages = f"Element,Row,From,Until\n{'branch' if CONTROL else 'Branch'},4,,\n"
    status, said = exchange.put("scheduler", "outages.csv", outages)
    if not (schedule := exchange.gate()):
        raise NoVerdict("there was no schedule")
    flow = schedule["flows"][3]["loading_mva"][0]
    return [
        f"the file got {status} ({said}), and the branch is to carry {flow:.1f} MVA"
    ] if flow else [], "the branch is out"


main(check)
