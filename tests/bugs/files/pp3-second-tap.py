"""pandapower 3, with a second tap that has no tap2_changer_type. In the control it is of the type Ratio."""

from lib import CONTROL, KVA, area_of, main, miss, point, reference, sample, summary


def check(folder, _):
    name = "tap2-ratio" if CONTROL else "tap2-no-type"
    found, said = summary(area_of(sample(name), folder / "area"))
    if found is None:
        return [] if "tap2" in said and not CONTROL else [
            f"{name} is refused: {said}"
        ], "it is refused by name"
    gap, got, wanted = miss([it["plan"] for it in found["periods"]], reference(name))
    fault = f"{name} is planned at {point(got)}, and pandapower gives {point(wanted)}"
    return [fault] if gap > KVA else [], "the plan is pandapower's"


main(check)
