"""A controllable store that plans to charge, with no sn_mva and no bounds on P. In the control its sn_mva is its plan."""

from lib import CONTROL, area_of, flexgate, main, sample, summary


def check(folder, _):
    area = area_of(
        sample("store-rated" if CONTROL else "store-unrated"), folder / "area", periods=96
    )
    status, said = flexgate("validate", area)
    if status and "storage" in said and not CONTROL:
        return [], "validate refuses the store by name"
    found, said = summary(area, 96)
    return [] if found else [
        f"validate finds no problem, and summarize says: {said}"
    ], "the day has a summary"


main(check)
