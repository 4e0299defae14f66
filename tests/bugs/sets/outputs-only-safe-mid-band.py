#!/usr/bin/env python3
"""A passed schedule's outputs must keep the limits at every interface voltage in the band. Where the area gives others for its ends, those count.

A wind park's plan passes its bus's voltage limit, so the schedule lies on the set's edge. Then the area is held, on fallback.
The control replays at the middle of the band.
"""

from live import *

BAND = [1.0, 1.04]


def test(folder, is_control):
    park = dict(id="park", bus=3, kind="wind", p_mw=12.0, q_mvar=4.0, s_mva=12.5, profile="gusts")
    s = town(
        [park, dict(id="roofs", bus=2, kind="wind", p_mw=4.0, q_mvar=3.0)],
        TERMS | {"interface_voltage_pu": BAND},
        periods=104,
    )
    s["profiles"]["gusts"] = [1.0] + [0.45] * 103
    s["buses"], s["branches"][1][2:4] = [[0.0, 0.0, 0.94, 1.06]] * 3, [0.7, 0.6]
    write_area(s, folder / "area")
    model, v, found = Model(s), sum(BAND) / 2 if is_control else BAND[1], {}
    metered = model.flow(model.fixed[1:2] + model.plan[1:2] @ model.C, sum(BAND) / 2)[2][0]
    with Exchange(folder / "x", folder / "area", {"meter.csv": meter(metered)}) as x:
        for t, basis in enumerate(["its summary", "fallback"]):
            x.saved()
            if basis == "fallback":
                x.admin("hold", "a", "--note", "maintenance")
            schedule = x.gate()
            if schedule["outputs"]:
                given = schedule["outputs"][0]
                if not is_control and "ends" in schedule:
                    given = schedule["ends"][1]
                places = [schedule["devices"].index(it["id"]) for it in model.dev]
                outputs = np.array([[complex(*given[place]) for place in places]])
                found[basis] = abs(
                    model.flow(model.fixed[t : t + 1] + outputs @ model.C, v)[0][0, 2]
                )
    said = ", and ".join(f"{voltage:.4f} pu on {basis}" for basis, voltage in found.items())
    return (
        max(found.values(), default=0) > 1.06 + 1e-6,
        f"with the interface at {v} pu, outputs that passed put the park's bus at {said}, against a limit of 1.06",
    )


main(test)
